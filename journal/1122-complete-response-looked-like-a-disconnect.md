# 1122: A complete response looked like a disconnect to the app

**Found by** the `libraries` tester. Of 100 complete downloads with `Content-Length`, 42 ended Node's `pipeline` with
`ERR_STREAM_PREMATURE_CLOSE`, and FastAPI canceled all 100 generators after their last `yield`.

**Cause.** The host closed a connection that it could not reuse at the response's last byte, which can precede the end of the handler.

**Fix.** After a response of known length, the host releases the lease and delays its close by 250 ms, for at most 64 connections of an instance.
It does so only if the build has found Node, or CPython with its listener in an epoll set, so a single-threaded blocking server does not wait.
uvicorn's `--limit-concurrency` turns the delay off. So does a 503 or an unanswered close beside such connections, for that instance.
[1420](1420-delayed-close-throttled-apps.md) narrows the delay to Node and uvicorn.

**Failed attempts.** The trials with limits used a script in place of the host, one run each.

| Design | Result |
| --- | --- |
| Send `Connection: close`, and wait for the app's close | It worked, first without a request body and then up to 8 KiB, but [hid truncations](1250-connection-close-hid-a-truncation.md) |
| Send that field with every request body | A Node handler that answered first never got the end of a body of 1 MB |
| Always delay the close by 100 ms | Of 200 sequential requests, 186 failed with Node's `maxConnections = 1`, and 184 with uvicorn's `--limit-concurrency 2`. With an immediate close, 1 and 0 did |
| Delay it until the next dial | 86 of the 200 failed with Node, and a client's next request would still cancel the handler |
| Delay it only if the app has read the request before its response ends | FastAPI finished 85 of 100 generators after a POST |

**Still open:** longer work, and other runtimes, which `TestEveryHandlerKeepsItsConnectionAfterItsLastByte` shows.
An h2c exchange is unchanged, since it ends at the app's own END_STREAM.

**Tests.** `TestCompleteResponseIsNoDisconnect`, `TestConnectionLingersAfterAResponseOfKnownLength`, `TestLingeringIsBoundedAndEndsWithTheInstance`
and `TestOnlyKnownServersWithoutALimitHaveAnEventLoop`.

**Cost.** An app whose connection limit leaves no room for the delayed closes refuses requests once in each instance: `TestLingeringStaysWithinTheAppsConnectionLimit`. Speed was not measured.
FastAPI finished all of 8,000 generators with 20 ms of work each. At a load average of 1,400, two runs counted only 89 to 99 of 100 Node handlers, without an error in the app. The cause was not traced.
