# 1404: Netty and Hypercorn were no longer cloned

**Found by** the `signals` tester, after [695](695-values-of-ordinary-generators.md). A minimal Netty server draws from `ThreadLocalRandom` during boot. A new instance took 1.1 to 2.8 s instead of 0.12 to 0.24 s.

**Netty keeps booting.** The evidence is an invocation counter, which names no caller. No exact rule separates Netty's draws from those of the app, and exempting every JVM that has loaded Netty would let clones share the app's values. The manual says so; `--start-mode clone` overrides it.

**Hypercorn** 0.18 was cloned by default, but booted with `--max-requests`, for which it draws a jitter. The preload now gives its two worker modules a generator of their own, as it does for gunicorn. With that, its asyncio worker was cloned.

**Test.** `Python jitter of Hypercorn` in `TestOnlyKnownSafeAppsAreCloned`.

**Cost.** Clones share the request limit of each worker.
