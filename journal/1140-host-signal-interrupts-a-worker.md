# 1140: The host's SIGTERM interrupts a worker's shutdown

**Found by** the `tracers` tester, in two forms.

- Below its own launcher, a worker got two SIGTERMs and finished 0 of 2 flushes. `terminateOthers` signals the launcher and its child together. An EXIT trap that signals the worker has the same effect.
- A worker without a handler, which its wrapper stops through a pipe or a file, finished 0 of 3. The host waits for a wrapper only while some worker handles SIGTERM.

**Failed attempt.** The tracer of [1017](1017-unsignalled-worker-gets-half-of-the-timeout.md) dropped the duplicate of a shell's built-in `kill`, but not a launcher's, and caused worse bugs. No fix was built for the second form.

**Open.** Both are [known issues](../docs/known-issues.md), shown by `TestWorkerFinishesItsShutdown`.
