# 370: Crashing workers, and more generators

## A deploy that succeeded without a worker

gunicorn listens before its workers import the app. When they failed, it closed its listener, which reset the queued readiness
probe, and exited about 100 ms later. The reset passed for an accepted connection, and the pause for quiescence. The failed
checkpoint then selected boot mode, whose trial passed in the same way. With an import that sleeps first, both runs deployed.

Only an orderly close now proves acceptance. Otherwise the build waits for a listener with an empty accept queue, and checks again
at its end. Treating each reset as a failure was rejected: a healthy server may close with `SO_LINGER` 0. The same rule fails a
supervisor that respawns crashing workers forever.

## Generators

| State | Detection | Error that remains |
| --- | --- | --- |
| Go's `ChaCha8` | A buffer that follows from its seed, outside the runtime. That of an exited thread is told by its alignment and by `m.cheaprand` | One that has used `Read`, at a matching address |
| Go's `PCG` | The function table names `(*PCG).next`, also if stripped | A generator that lives for one request selects boot too |
| glibc's `rand`, `random`, `random_r`, `drand48` | Their structures, if no longer initial | musl is not covered |
| `std::mt19937` | 624 random 32-bit values in 64-bit words | Not `mt19937_64` |
| `rand_r`, `std::random_device` | Imports of a deployed library | The import may be unused |

A search for the interface table of `*PCG` would miss direct calls. Imports of `rand` cannot be the rule, since Node and libuuid
have them, and the system's libxml2 imports `rand_r`. Our own test app was the first false positive: it filled a table from a PCG
with a constant seed, and now uses SHAKE. Generators of Rust extensions remain undetected.
