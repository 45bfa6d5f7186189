# 540: An unread request body swapped two clients' responses

## How it showed

The `clients` tester sent a `GET` with a body to Python's `http.server`. The app took the body for a second request, and the next client on that app connection got its response. The first client then got the second's.

## Cause

The host pooled a connection after any complete 2xx response. That proves nothing about what the app has read. The keep-alive policy trusted any single process whose idle connection survived 25 s, which selects the servers without a timeout.

## Fix

`ACQUIRE` carries a random ID of the client's connection, and only requests with the same ID share an app connection. Zero allows no reuse; a trusted HTTP proxy's requests have it, and so do those of an older router. Only Go servers get reuse at all, so the event-loop case, its measuring connection and the parser of `Keep-Alive` are deleted.

Idle connections now belong to clients that may have left. A pool keeps the newest 128. Once a new connection has had to wait beside idle ones, as in a server with a connection limit, each dial first closes the oldest.

## Other attempts and options

A list of servers that drain bodies was not tried: it is another guess, and misses [541](541-exception-fails-other-client.md).

## Test

`TestClientsShareNoAppConnection`, `TestRequestsOfAPoolingProxyShareNoAppConnection`, and through a router `TestAppConnectionIsReusedOnlyByItsClientConnection`.

## Cost

Node and uvicorn with a raised keep-alive timeout now get a connection for each request, as they did with their defaults. So does a Go app behind a trusted HTTP proxy, or for a client's first request. [690](690-cost-of-the-fixes.md) has the measurement. The field is appended to `ACQUIRE` and optional.
