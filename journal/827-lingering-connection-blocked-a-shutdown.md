# 827: A lingering h2c connection blocked the app's shutdown

Found by the `recheck` tester, as a regression of [678](678-h2c-upload-buffered-by-its-server.md). A Node handler refused an upload and left it unread. At the idle stop, `server.close` waited for that connection until SIGKILL.

**Cause.** The connection lingered for a minute, which exceeds the default idle and shutdown timeouts together.

**Fix.** Once the instance stops, it closes 5 s after its response. Closing it at once would cut a handler that still reads under a short idle timeout.

**Left.** An app whose idle and shutdown timeouts add up to less than 5 s can still be killed while it waits.

**Test.** `TestH2CAppClosesTheConnectionOfABodyThatItMayHaveBuffered`.
