# 827: A lingering h2c connection blocked the app's shutdown

Found by the `recheck` tester, as a regression of [678](678-h2c-upload-buffered-by-its-server.md). A Node handler refused an upload and left it unread. At the idle stop, `server.close` waited for that connection until SIGKILL.

**Cause.** The connection lingered for a minute, which exceeds the default idle and shutdown timeouts together. After the host's GOAWAY, Node also stops reading its socket.

**Failed attempt.** Closing the connection at the stop was not enough: Node's socket stayed in `CLOSE_WAIT`. That close remains, 5 s after the response, for servers that ignore GOAWAY.

**Fix.** After a status of 400 or more, the host sends no GOAWAY and closes after 2 s.

**Open.** The same handler with status 200 still never gets the callback of `server.close`. Without GOAWAY, every answered upload would keep a connection for a minute, and a busy app would exhaust the host's 2,048 and lose buffered bodies again.

**Test.** `TestH2CAppShutsDownAfterItAbandonsAnUpload`, `TestH2CAppClosesTheConnectionOfABodyThatItMayHaveBuffered`.

**Cost.** An `h2c` app can lose a buffered body that it has not read 2 s after an error status, or 5 s after its response if the instance stops. Speed was not measured.
