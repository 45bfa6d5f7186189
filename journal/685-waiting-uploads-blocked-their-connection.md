# 685: Waiting uploads blocked their HTTP/2 connection

**Found by** the `protocols` tester. Six archives sent with `curl --parallel` made no progress for 30 s, and then four got `invalid_argument`. The last release accepted all six.

**Cause.** A project's fifth archive waits unread, and so does its 33rd blob. The connection's window was as large as one stream's, so a waiting body filled it and starved the running ones. `importArchive` also reported the stall as a fault of the archive, which clients do not retry.

**Fix.** The connection's window is the sum of its streams' windows: 250 of 256 KiB. A project may have 512 unfinished HTTP/2 uploads of each kind, so that more connections do not multiply that memory. A stall stays `unavailable`.

`net/http` documents windows only below 4 MiB, but accepts larger ones. Staying below would allow 15 streams, too few for `FollowLogs`. The first test fails if Go starts to enforce it.

**Tests.** `TestWaitingUploadsDoNotBlockTheirHTTP2Connection`, `TestWaitingHTTP2UploadsAreBounded`, `TestStalledArchiveUploadMayBeRepeated`.

**Cost.** One HTTP/2 upload sends 256 KiB per round trip instead of 1 MiB, and a connection carries 250 calls instead of 2,000. The CLI uses HTTP/1.1.
