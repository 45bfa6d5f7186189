# 1016: A wrapper's message caused a second SIGTERM

**Found by** the `shutdowns` tester, as a regression of [896](896-shutdown-messages-and-workers.md). Below a launcher that sends an IPC message and forwards SIGTERM later, 0 of 3 flushes of 6 s finished.

**Cause.** The message continues the server, so the host does not see the forwarded signal. The server still listened, so the host sent its own, after the one-shot handler was gone.

**Fix.** The host does not signal a process that caught SIGTERM before it was continued and no longer does.
A permanent handler leaves no such evidence, so a server that has one and keeps listening still gets a second signal. That is a [known issue](../docs/known-issues.md).

**Test.** The case `message before the signal` of `TestServerGetsOneSIGTERMUnderAnyWrapper`. `TestPermanentHandlerGetsOneSIGTERMAfterAMessage` shows the rest.

**Cost.** A server that removes its handler without a signal during that time gets only SIGKILL. SIGTERM would have killed it earlier.
