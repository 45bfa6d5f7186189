# 1100: One project's closed, unread WebSockets fill a router

**Found by** the `variants` tester, as a gap in [1044](1044-closing-connections-filled-the-router.md). With `--max-connections 256`, an app closed WebSockets after 500 kB that their clients did not read. The 257th got 503, and so did another project 15, 30 and 45 s later. The last release has the bug too.

**Cause, from the code.** The project's charge is released before the close. `linger` checks `IsNearLimit` only in `awaitAcknowledgement`, which a connection that expects input does not reach. It stays for up to about 10.5 min and cannot be evicted.

**Open.** No fix was built, for lack of time to test one. Candidates: keep the charge until `OnClosed`, or check `IsNearLimit` in `OnTimer` too.

**Test.** `TestUnreadClosedWebSocketsDoNotFillTheRouter`, marked as an intermittent known bug because it depends on timing.
