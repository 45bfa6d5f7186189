# 1191: A burst overflowed a booted instance's accept queue

**Found by** the `libraries` tester. In bursts of 400 requests to Python's `ThreadingHTTPServer`, whose backlog is 5, the slowest took up to 56 s.

**Cause.** Only a restore raised the backlog to 4096. TCP retransmits what a full accept queue drops, with exponential back-off.

**Fix.** When a boot ends, the host duplicates the app's listeners on `$PORT` and calls `listen` again. The slowest request then took 0.5 s. A listener that the app opens later keeps its own backlog.

**Test.** `TestBootRaisesTheBacklogOnTheAppPort`.

**Cost.** Each boot reads the sandbox's TCP table and descriptors once more. That was not measured.
