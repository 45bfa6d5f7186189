# 1749: The CPU time of children continues

**Problem.** A tester's child used 1 s of CPU before a sleep. Afterwards its parent read 0.002 s from the child's clock, from `wait4`, and from `getrusage(RUSAGE_CHILDREN)`. Linux cannot set CPU time, and the guard added only the caller's own.

**Fix.** The restore program has one table with the time and the parent of every process, including zombies. The guard adds an entry to that process's clock. It adds it to the parent's time of children once the ID has left the sandbox's `/proc`, unless the parent ignored `SIGCHLD` at the save. So no wait is intercepted. A later save folds the same sums into the new image.

**Open: the usage that `wait4` and `waitid` return.** The guard learns which child a wait reaps only from its result, and a seccomp notification precedes the call. It could trace the thread through the call, but that blocks for any time, during which neither a save nor a conversion of memory can trace the thread. It could instead hold the notification and watch all children, but a handler without `SA_RESTART`, stops and `__WNOTHREAD` would then need emulation, for each wait of a shell or supervisor that passes a buffer. Spending the CPU time again is the only way to make the kernel report it. Neither was built, since a wrong wait is worse than a low statistic.

The other counters of `getrusage` could get offsets like the times, except `ru_maxrss`, which needs a maximum. That was not built either.

**Limits, from reading.** A grandchild that a child reaps after the restore reaches the grandparent's sum only if a save comes before that child's exit. A process loses the table, and its own offset, at `execve`.

Tests: `TestCPUTimeOfChildrenContinuesAsAfterAPause`, and the known bug `TestWait4ReportsCPUTimeAsAfterAPause`.
