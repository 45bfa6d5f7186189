# 1017: A worker that its wrapper does not signal gets half of the timeout

**Found by** the `shutdowns` tester, as the cost of [896](896-shutdown-messages-and-workers.md). Below `trap 'kill $server; wait' TERM`, a worker's shutdown of 5.5 s finished in 0 of 3 stops.

**Cause.** While a wrapper outlives the server, the host delays the workers' SIGTERM, in case the wrapper has sent one.

The wrapper is blocked in the same `wait` whether or not it has signalled the worker, and a permanent handler leaves no trace in procfs.

**Fix.** During a stop, the host traces the workers that handle SIGTERM with `ptrace`, which reports each signal. If none has had one, and the wrappers only wait for children that existed before the stop, the workers get SIGTERM at once. Of the host's SIGTERM and a wrapper's, the tracer drops the second, which also protects a worker whose wrapper exits first. A first attempt dropped only the wrapper's copy, and failed when two threads took the copies at once. A worker that cannot be traced keeps the delay.

**Rejected.** Unchanged context switch counts prove nothing for a worker that polls a queue. Stopped workers cannot serve a trap that needs them. A later SIGKILL would break the promises in [1102](1102-redirected-input-halves-the-shutdown-timeout.md).

**Open.** A wrapper that polls or runs an event loop may still need the worker, so it keeps its half. So does one that waits for a signalled worker. That is a [known issue](../docs/known-issues.md).

**Test.** Four cases of `TestServerGetsOneSIGTERMUnderAnyWrapper` time out without the fix, and `shell that signals a worker last` is the control. `TestWorkerThatItsWrapperDoesNotSignalGetsTheRemainingTimeout` shows the rest.

**Cost.** Such a stop occupies one thread of the host, which polls each traced thread every millisecond. Each signal to a worker waits for that poll.
