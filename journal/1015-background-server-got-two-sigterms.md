# 1015: A background server of bash got two SIGTERMs

**Found by** the `shutdowns` tester, as a regression of [897](897-trap-halved-the-shutdown-timeout.md). With `node server.js | tee log &` and a trap that has a step before its `kill`, 0 of 3 flushes finished.

**Cause.** The host took a child that shares the shell's standard input for the foreground command, and signalled it at once. bash also leaves that input to a background pipeline.

**Fix.** Two observations are now required as well. The shell is still in the wait in which it was before SIGTERM: a signal ends the `wait` builtin, but not the wait for a foreground job.
And the server's process starts the shell's newest pipeline, since a shell creates no child during a foreground job. Otherwise the shell gets its half of the timeout.

The host compares the top of the shell's stack. The system call is the same for every wait of bash, and two `wait PID` lines can have the same stack pointer.
The check of the standard input stays, because a loop can repeat an equal `wait`. Such a loop beside a background pipeline can still be mistaken; that was not tested.

**Test.** Five cases of `TestServerGetsOneSIGTERMUnderAnyWrapper`, of which `bash above a pipeline` is the control.

**Cost.** A few reads of procfs for each wrapper.
