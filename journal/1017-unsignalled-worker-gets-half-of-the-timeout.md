# 1017: A worker that its wrapper does not signal gets half of the timeout

**Found by** the `shutdowns` tester, as the cost of [896](896-shutdown-messages-and-workers.md). Below `trap 'kill $server; wait' TERM`, a worker's shutdown of 5.5 s finished in 0 of 3 stops.

**Cause.** While a wrapper outlives the server, the host delays the workers' SIGTERM, in case the wrapper has sent one.

**Open.** The wrapper is blocked in the same `wait` whether or not it has signalled the worker, and a permanent handler leaves no trace.
Unchanged context switch counts would prove that no signal arrived, but not for a worker that polls a queue, so that was not built. Signalling at once would bring back the second SIGTERM of 896.

**Test.** `TestWorkerThatItsWrapperDoesNotSignalGetsTheRemainingTimeout` shows it as a [known issue](../docs/known-issues.md).
