# 580: Clones of a minified Node app returned the same identifier

The `known` tester found it: three wakes returned one `nanoid` or `uuid` value, if the app was minified and had drawn one before the snapshot. `hyperid`, `uid/secure` and `@lukeed/uuid/secure` repeated without minifying.

## Cause

The reseeder found a pool of random bytes by the names of its variables, and took a miss for safety.

## Fix

Cirrus's preload records the first call of a random function of `node:crypto` or Web Crypto in each thread. A call before the snapshot, or a thread without the preload, selects `boot`.
A search for live buffers was rejected, because it misses seeds and prefixes. The patches of the known pools remain, for `--start-mode clone`.

## Test

`TestOnlyKnownSafeAppsAreCloned`, the cases that start with `Node`

## Cost

An app that draws a UUID during boot or warm-up is no longer cloned by default. The Express example's `boot_id` became a time. `TestIdentifierPackagesRepeatNoValue` forces `clone`, since its app draws values during boot and clears `NODE_OPTIONS`.
