# 1022: A pipeline of standard error halved the shutdown timeout

**Found by** the `closing` tester, as a regression of [1015](1015-background-server-got-two-sigterms.md). With a trap and `node server.js 2>&1 >access.log | cat` in the foreground, SIGTERM arrived 5 s late, and 0 of 3 flushes finished.

**Cause.** The host recognized a pipeline only by the writer's standard output. It took `cat` for the start of the shell's newest pipeline, and so gave the shell its half of the timeout.

**Fix.** The pipe's write end counts at any descriptor. A read end does not, since siblings can inherit one from their shell.

**Test.** `pipeline of standard error` and `pipeline of another descriptor` in `TestServerGetsOneSIGTERMUnderAnyWrapper`. Both time out without the fix.

**Cost.** One `readlink` for each descriptor of the writer during a shutdown, if the next child of its shell reads a pipe. By the code, a server that has closed its end of the pipe is still missed while the reader runs; that was not tested.
