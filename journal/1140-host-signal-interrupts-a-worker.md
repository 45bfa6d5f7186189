# 1140: The host's SIGTERM interrupts a worker's shutdown

**Found by** the `tracers` tester, in two forms.

- Below its own launcher, a worker got two SIGTERMs and finished 0 of 2 flushes. `terminateOthers` signalled the launcher and its child together. An EXIT trap that signals the worker had the same effect.
- A worker without a handler, which its wrapper stops through a pipe or a file, finished 0 of 3. The host waited for a wrapper only while some worker handled SIGTERM.

**Failed attempt.** The tracer of [1017](1017-unsignalled-worker-gets-half-of-the-timeout.md) dropped the duplicate of a shell's built-in `kill`, but not a launcher's, and caused worse bugs.

**Fix.**

| Form | Change |
| --- | --- |
| A pipe or a file | The host waits for a running wrapper whether or not a worker has a handler, as the manual already said |
| A launcher | A handler below another stays [paused](856-stopped-server-is-continued-by-others.md) until it has a pending signal or its launchers have exited |
| An EXIT trap | Handlers beside the server are paused until they have a pending signal, or the wrappers are idle or gone. One with a pending SIGTERM gets no other |

Each pause ends after a sixteenth of the remaining time, because a trap or a launcher may need the worker. The host then signals as before.

**Open.** A signal after the pause is still invisible. That is a [known issue](../docs/known-issues.md).

**Test.** `TestWorkerFinishesItsShutdown`, whose case `signal after a sleep` is expected to fail.

**Cost.** A wrapper that waits for a process that it never stops, as in `sleep 600 | node server.js` below a trap, now delays the stop by half of the remaining time. The case `input from a running command` of `TestServerGetsOneSIGTERMUnderAnyWrapper` therefore uses `yes`, which ends with its reader. A worker whose launcher does not forward the signal loses up to 0.6 s of the default 10 s.

**Later.** [1400](1400-wait-for-a-passive-helper.md) undid the change for a pipe or a file, and [1401](1401-tsx-kills-a-paused-worker.md) that for a launcher.
