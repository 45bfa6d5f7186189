# 1017: A worker that its wrapper does not signal gets half of the timeout

**Found by** the `shutdowns` tester, as the cost of [896](896-shutdown-messages-and-workers.md). Below `trap 'kill $server; wait' TERM`, a worker's shutdown of 5.5 s finished in 0 of 3 stops.

**Cause.** While a wrapper outlives the server, the host delays the workers' SIGTERM, in case the wrapper has sent one.

The wrapper is blocked in the same `wait` whether or not it has signalled the worker, and a permanent handler leaves no trace in procfs.

**Failed attempt.** During a stop, the host traced the workers that handle SIGTERM with `ptrace`, which reports each signal. If none had had one, and the wrappers only waited for children, the workers got SIGTERM at once. The tracer also dropped a second SIGTERM. That fixed the script, but the `tracers` tester found two regressions, so it was undone:

- A signal is not the only start of a shutdown. In `node server.js | node shipper.js` below a trap, the shipper finished 0 of 5 flushes at EOF, against 5 of 5 without the tracer. The case `worker that flushes at EOF` now covers that.
- Each signal waited for the tracer's poll of 1 ms. Under `node --cpu-prof`, a flush of 2.5 s missed the timeout of 10 s in 4 of 4 stops.

**Rejected.** Unchanged context switch counts prove nothing for a worker that polls a queue. Stopped workers cannot serve a trap that needs them. A later SIGKILL would break the promises in [1102](1102-redirected-input-halves-the-shutdown-timeout.md).

**Open.** It is a [known issue](../docs/known-issues.md), shown by `TestWorkerThatItsWrapperDoesNotSignalGetsTheRemainingTimeout`.
