# 915: A node died when the reader of its log exited

**Found by** the `maintenance` tester, who closed the other end of a router's standard error. Its next log line killed it and cut its streams. The previous release does the same.

**Cause.** Go ends a process with SIGPIPE when a write to descriptor 1 or 2 fails with `EPIPE`, even if it inherited the signal as ignored. systemd counts that as a clean exit, and does not restart the node.

**Fix.** A node handles SIGPIPE. For SIGHUP, see entry 918.

**Test.** `TestControllerWorksWithoutAReaderOfItsLog/closed`.

**Cost.** Such a node runs without a log until its restart.
