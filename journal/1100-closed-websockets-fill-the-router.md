# 1100: One project's closed, unread WebSockets fill a router

**Found by** the `variants` tester, as a gap in [1044](1044-closing-connections-filled-the-router.md). With `--max-connections 256`, an app closed WebSockets after 500 kB that their clients did not read. The 257th got 503, and so did another project 15, 30 and 45 s later. The last release has the bug too.

**Cause, from the code.** The project's charge is released before the close. `linger` checks `IsNearLimit` only in `awaitAcknowledgement`, which a connection that expects input does not reach. It stays for up to about 10.5 min and cannot be evicted.

**Fix.** Both HTTP servers pass the charge to `linger`, which releases it at the close.

**Not built.** Checking `IsNearLimit` in `OnTimer` too. One project's load would then close another's slow WebSockets, and a client's next frame would reset them.

**Test.** `TestUnreadClosedWebSocketsDoNotFillTheRouter`.

**Cost.** A project whose closing connections reach its limit gets `queue_full` until they end, after up to about 10.5 min. Connections of a pooling proxy count against no project, as before.
