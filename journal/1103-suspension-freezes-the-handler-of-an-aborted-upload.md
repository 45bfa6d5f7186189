# 1103: A suspension freezes the handler of an aborted upload

**Found by** the `variants` tester, as a gap in [1080](1080-suspension-froze-an-abandoned-handler.md). A client sent 2 of 20 body bytes and disconnected after 1 s. The instance was suspended, and its Node handler, which needs 6 s, had not finished after 20 s. The last release has the bug too.

**Cause.** `markIfIdleLocked` relied on the hang detector's `TimeoutCount`, which counts a request only if its body has ended.

**Fix.** The forwarder records every abandoned request, including a partial upload and an upgrade request to an `h2c` app. The instance is not suspended until its next response head. The hang detector still counts only whole requests. The script then passed.

**Test.** `TestAbortedUploadPreventsSuspension`.

**Cost.** An instance whose last request is an aborted upload gets SIGTERM, even if its handler has ended.
