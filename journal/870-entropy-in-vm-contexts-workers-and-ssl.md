# 870: Clones repeated values from `vm` contexts, exited workers and `ssl.RAND_bytes`

**Found by** the `recheck` and `sleepers` testers, from the code. A Next.js middleware that seeds a counter with `Math.random`, deployed with a warm-up, answered the same number from two clones.

| Use | Cause | Fix |
| --- | --- | --- |
| `Math.random` in a `vm` context | Each context has its own `Math` | The preload wraps it when the context is created or first runs a script. A context that is a `Proxy` selects `boot` |
| Any use in a worker that has exited | The record was freed with the worker's memory | All threads write the record to one `SharedArrayBuffer` |
| A worker without the preload that has exited | Its exit deleted the evidence | The parent keeps it |
| `ssl.RAND_bytes` | Only `os` was tracked | An import hook wraps it when `_ssl` loads |

Two simpler rules were rejected. Any `vm` context as a hazard would include Next.js's manifests, and any use of OpenSSL's generator would include each `SSLContext`.

The first hook imported `_ssl` from `find_spec`, which holds the global import lock and so could deadlock with another thread's import. It now only wraps the loader.

**Still missed:** a value from a process that has exited, which the manual now lists, and one from Python's `random` or Java's `Math.random`. The host could see that those two were used, but not whether by the boot or by a readiness or warm-up request, so apps that are cloned correctly would boot.

**Test.** Ten cases of `TestOnlyKnownSafeAppsAreCloned`. Three of them check that an app which draws nothing is still cloned. Node 18, 24 and 26 and CPython 3.9 and 3.13 were checked once.

**Cost.** Those apps boot. A new `vm` context runs one more small script, and `sys.meta_path` has one more entry.
