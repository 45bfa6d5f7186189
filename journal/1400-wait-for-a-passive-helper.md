# 1400: A passive helper cost a trap half of the shutdown timeout

**Found by** the `signals` tester, as a regression of [1140](1140-host-signal-interrupts-a-worker.md). With `tee`, `tail -F` or `sleep infinity` beside the server, the flush of `trap 'kill $server; wait; flush' TERM` began after 5 s, and 0 of 6 finished.

**Cause.** The host waited for every process, also one without a handler, in case the wrapper had stopped it with a file or a pipe. An existing test case showed the delay, and had been changed to fit.

**Fix.** That change is undone: only a process that handles SIGTERM causes the wait.
Under load, `cat` in `node server.js | cat` then got SIGTERM before it had read EOF. So the host also waits while the reader of a pipe is runnable, for at most 1/64 of the remaining time.

**Rejected.** Exempting utilities by name, or processes that have not run, misses a helper that polls. It looks exactly like a worker that polls for a stop file.

**Test.** In `TestServerGetsOneSIGTERMUnderAnyWrapper`, `input from a running command` uses `sleep 600` again, and `trap that waits for a helper` is new.

**Cost.** The worker that a file or a pipe stops is a [known issue](../docs/known-issues.md) again.
