# 588: Clones repeated the identifiers of libraries that draw entropy when they load

The `connectors` tester found it in Go's `nats-io/nuid` and `jaevor/go-nanoid`, and in Node's `faker` and `chance`. The `stacks` tester added the pool of `google/uuid`, Fiber's `utils.UUID` and `ulid.Monotonic`.

## Cause

Only `node:crypto` was tracked. Go had a list of modules, and the two Node packages seed their own generators from `Math.random`.

## Fix

The first attempt made the list longer. It would still have missed chi's request IDs. Now any use of entropy before the snapshot selects `boot`, and the list is gone:

| Runtime | Evidence |
| --- | --- |
| Go | The flag `sysrand.firstUse`, located by the instructions that set it. They match in Go 1.24, 1.25 and 1.26 |
| Node | The preload also records `Math.random` |
| CPython | A `sitecustomize` in `PYTHONPATH` records `os.urandom` and `os.getrandom` |
| HotSpot | The objects and classes that a `SecureRandom` creates for its first bytes |

The ordinary generators of Go, Python and Java are not tracked. Libraries there seed a standard generator, which the reseeder finds; JavaScript has none.

## Test

`TestOnlyKnownSafeAppsAreCloned` and `TestPythonPreloadIsTransparent`.
Of 51 small apps on ID, token, key and client libraries, 10 returned equal values from two clones before this fix and [583](583-unrecognized-generators.md). None does now; one needed [589](589-go-cheaprand.md).

## Cost

Without a warm-up, and with one of all five routes, the six cloned apps of `bench/realapps` are still cloned. With a warm-up of `/probe`, which draws a UUID, all six now boot.
So does an app that draws a session key during boot, a JVM that creates an `HttpClient` or a temporary file, and a program of Go 1.22 or 1.23 that links `crypto/rand`. The test apps take their boot IDs from the clock.
