# 696: A restored parent missed a signal

**Found by** the `chronicle` tester. The parent of a CPython pre-fork server never replaced a worker that exited at a wake's first request. It also missed an early SIGTERM, and lost its flush.

**Cause.** A restore holds a parent until its children are idle. A signal from that time was delivered at `rt_sigreturn`, before the saved call was repeated. So the call returned no `EINTR`, and blocked with CPython's deferred handler still to run. With several threads, any of them could also take the signal.

**Fix.** The checkpoint records which signals would interrupt the saved call. Before it resumes, the leader takes one that is pending, queues it for itself, and fails the call with `EINTR`. The other threads wait for that.

**Rejected.** Failing the call at every restore would need no test for a signal, but `signal.pause()` would then return without one.

**Test.** `TestSignalDuringARestoreInterruptsTheSavedCall`. Its first version failed with the fix too, because its app ignored the query of the test's request.

**Cost.** Two more system calls for each such process, whose threads no longer resume before their leader.

**Limit.** A signal between that test and the repeated call is still missed, as is one just before any blocking call of CPython. So a stop still waits until wrappers have repeated their calls.
`TestSignalAtTheEndOfARestoreInterruptsTheSavedCall` signals the leader at its `rt_sigreturn`, and is marked as a known bug. No fix was built: that call unblocks signals and returns to user space, and Linux cannot unblock them and enter an arbitrary call in one step. A tracer could, at the price of attaching to each such process at every wake.
