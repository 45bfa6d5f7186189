# 1251: A router reset a paused download at its keep-alive timeout

**Found by** the `chronicle` tester. With `--keep-alive-timeout 10s` and a pause of 35 s, 8 and 5 of 102 HTTP/1.1 downloads ended in `ECONNRESET`.

**Cause.** The end of the response was in the router's buffer, so the connection counted as idle. Its close waited only one more keep-alive timeout for the client.

**Fix.** In both protocols, `linger.Closer` extends that wait to the 24 h of an unread HTTP/2 response, unless the router drains or is above 7/8 of its connection limit.

**Test.** `TestPausedDownloadOutlastsTheIdleTimeout`.

**Cost.** A client that never reads keeps its connection and its buffers for 24 h. A drain, or a router near its limit, can still cut such a download.
