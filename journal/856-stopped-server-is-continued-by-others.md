# 856: Others can continue a server that the host has stopped

Open. The `timers` tester found the first case, and the work on [855](855-second-sigterm-below-any-init.md) the second.

- GNU `timeout` sends SIGTERM and SIGCONT to its group. The server runs before a wrapper between them forwards its own copy, and so gets two signals.
- A server has its own process group in a session that a wrapper created. When its parent exits, the group is orphaned with a stopped member, and the kernel sends it SIGHUP and SIGCONT. This cause is inferred, not traced.

The `frameworks` tester found a third: after a group signal, a wrapper's own copy is invisible, so the server stays stopped for longer than `tsx` waits.

All follow from holding the server with SIGSTOP. A ptrace stop or a cgroup freezer is independent of job control. Neither was tried.

Test: `TestServerFinishesItsShutdownAfterItsGroupIsContinued`. Each of the first two cases lost the flush in 3 of 3 runs.
