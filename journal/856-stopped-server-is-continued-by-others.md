# 856: Others can continue a server that the host has stopped

Partly open. The `timers` tester found the first case, and the work on [855](855-second-sigterm-below-any-init.md) the second.

- GNU `timeout` sends SIGTERM and SIGCONT to its group. The server runs before a wrapper between them forwards its own copy, and so gets two signals.
- A server has its own process group in a session that a wrapper created. When its parent exits, the group is orphaned with a stopped member, and the kernel sends it SIGHUP and SIGCONT. This cause is inferred, not traced.

The `frameworks` tester found a third: after a group signal, a wrapper's own copy is invisible, so the server stays stopped for longer than `tsx` waits.

**Fix.** The first two follow from holding the server with SIGSTOP. `tracee.PauseProcess` uses a ptrace stop instead, which is independent of job control. That removed the special cases for inits, for groups that can become orphaned, and for a shell's SIGCHLD. Unlike the tracer of [1017](1017-unsignalled-worker-gets-half-of-the-timeout.md), it is never attached to a running process.

The kernel queues even ignored signals for a traced process, so those do not count as forwarded. The main thread resumes first and takes the signal, since CPython runs no handler while that thread is blocked.

**Open.** The third case: equal pending signals merge under ptrace too.

**Test.** `TestServerFinishesItsShutdownAfterItsGroupIsContinued`, whose first two cases lost the flush in 3 of 3 runs before the fix. `TestKillEndsPausedProcesses` and `TestMainThreadOfAPausedServerReceivesSIGTERM` cover the pause itself.

**Cost.** A stopping instance occupies one thread of the host while it has a paused process.
