# 1122: A complete response looked like a disconnect to the app

**Found by** the `libraries` tester. Of 100 complete downloads with `Content-Length`, 42 ended Node's `pipeline` with
`ERR_STREAM_PREMATURE_CLOSE`, and FastAPI canceled all 100 generators after their last `yield`.

**Cause.** The host closed a connection that it could not reuse at the response's last byte, which can precede the end of the handler.

**Fix.** A request without a body to a Node or CPython app says `Connection: close`. If the response repeats it, the host releases the lease
and waits up to 5 s for the app's close, within the quota of lingering connections. Stray bytes end the wait.
The build detects the runtime, so the first request of an instance is covered. All 100 handlers now finish in both servers.

A request of at most 8 KiB with `Content-Length` says it too. Its head waits up to 50 ms for the body, so the server's first read returns both.
With 100 small POSTs, FastAPI had canceled every generator, and a Node app without a `catch` had failed 21 requests. Now all finish.

**Rejected.** The trials used a script in place of the host, one run each.

| Design | Reason |
| --- | --- |
| Delay every close by 100 ms, without the field | Of 200 sequential requests, 186 failed with Node's `maxConnections = 1`, and 184 with uvicorn's `--limit-concurrency 2`. With an immediate close, 1 and 0 did |
| Delay it until the next dial | 86 of the 200 failed with Node, and a client's next request would still cancel the handler |
| Send the field to every server (no trial) | HTTP then allows a close-delimited body in place of a chunked one, which hides a truncation |
| Send it with every request body | A Node handler that answered first never got the end of a body of 1 MB, or of 100 bytes that followed the head by 20 ms. It got 8,000 bytes that came with the head |

**Still open:** other request bodies, and other runtimes. `TestEveryHandlerKeepsItsConnectionAfterItsLastByte` shows both.
An h2c exchange is unchanged, since it ends at the app's own END_STREAM.

**Tests.** `TestCompleteResponseIsNoDisconnect`, `TestConnectionLingersOnlyUntilAnAnnouncedClose`, `TestLingeringEndsIfTheAppNeverCloses`,
`TestConnectionCloseNeedsSupportAndAWholeRequest`, `TestSmallRequestLetsTheAppClose` and `TestHeadThatPrecedesItsBodyKeepsTheConnectionAlive`.

**Cost.** One run each, on a loaded machine:

| Case | Before | After |
| --- | --- | --- |
| 1,000 sequential requests to Python's single-threaded `http.server` with HTTP/1.1 | 1.44 s | 1.46 s |
| The same to uvicorn with `--limit-concurrency 2` | 1.55 s | 1.49 s |
| Failures among the same to Node with `maxConnections = 1` | 7 | 0 |
| Time until sleep, if a Node handler never ends its complete response: suspension | 0.6 s | 0.6 s |
| The same: stop through `server.close` | 0.6 s | 5.1 s |
| The host's descriptors after 8,000 such responses | 185 | 2,378 |

A single-threaded server that announces a close and then waits for the client's would delay its next request by 5 s.
A client that withholds a small body until the response, without `Expect`, waits 50 ms longer.
