# 1402: The memory guard killed a partly resumed server

**Found by** the `signals` tester, as a regression of [856](856-stopped-server-is-continued-by-others.md). A server with 64 threads whose SIGTERM handler called `madvise(MADV_WIPEONFORK)` lost 7 of 25 flushes.

**Cause.** The main thread resumes first. Its call made the guard attach to the other threads, which were still traced. The guard got `EPERM`, and killed the process.

**Fix.** `tracee.PauseProcess` pauses the guard during the resume too.

**Test.** `TestGuardStopsTheThreadsOfAServerThatWasJustResumed`.

**Cost.** A guarded call waits until all threads are detached.
