# 1103: A suspension freezes the handler of an aborted upload

**Found by** the `variants` tester, as a gap in [1080](1080-suspension-froze-an-abandoned-handler.md). A client sent 2 of 20 body bytes and disconnected after 1 s. The instance was suspended, and its Node handler, which needs 6 s, had not finished after 20 s. The last release has the bug too.

**Cause, from the code.** `markIfIdleLocked` relies on `TimeoutCount`, and `exchange.isTimeout` counts a request only if its body has ended.

**Open.** No fix was built, for lack of time to test one.

**Test.** `TestAbortedUploadPreventsSuspension`, marked as an intermittent known bug because it depends on timing.
