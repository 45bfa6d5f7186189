# 897: A shell's trap halved the server's shutdown timeout

**Found by** the `frameworks` tester, as a regression of [665](665-second-sigterm.md). Below `trap ... TERM; node server.js | tee log`, 0 of 3 flushes of 6 s finished.

**Cause.** A shell runs its trap after the foreground command. The host recognized that only if every child was stopped, and `tee` was not.

**Fix.** It suffices that a stopped child is the foreground command: it shares the shell's standard input and process group, which a background command does not.
Ignoring older children was rejected, because a trap may end a worker first and the server afterward.

**Test.** Three cases of `TestServerGetsOneSIGTERMUnderAnyWrapper`, of which the third is that ordered shutdown.

**Cost.** None. A server that reads from a pipeline, or runs below another shell than `bash` or `dash`, still waits.
