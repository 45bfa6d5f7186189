# 1761: Each client keeps its app connection, and the kernel proves a resend safe

## Problem

A request that is written to a connection that the app is closing is lost, and the first promise forbids a replay. So
only Go servers had their connections reused ([270](270-safe-connection-reuse.md)), and each dial evicted an idle one
([821](821-app-that-closes-connections-above-its-limit.md)). With 256 clients, 85% of the requests to a Go app dialed,
and dial and close were 48% of the host's profile.

The close after each response also gave wrong answers, which guesses had only narrowed:

- A handler that ran past its last byte saw a disconnect. A delayed close helped Node and uvicorn, if a scan of all
  scripts found no `maxConnections` ([1122](1122-complete-response-looked-like-a-disconnect.md)).
- An app that counted its connections itself refused requests beside the delayed ones, and so did a Go app beside the
  idle connections of several event loops ([861](861-idle-connections-of-each-event-loop.md)).
- The GOAWAY that let an `h2c` server close first kept Node from finishing `server.close`
  ([827](827-lingering-connection-blocked-a-shutdown.md)). After a plain close, Node runs that callback.

## Decision

Two rules, neither specific to a runtime:

1. An app connection belongs to one client connection, so a client affects only itself.
2. A request is sent again only if the kernel proves that no process read any of it, and only to the same instance.

When a TCP socket is destroyed, `sock_diag` multicasts its final counters. `bytes_received` less the receive queue is
the number of bytes ever read, and cannot change any more. The host subscribes once for each instance, and looks up the
cookie of the app's socket before it writes. After a close it resets the connection, waits up to 2 s for the report, and
compares the count with the request's offset.

| Trap | Handling |
| --- | --- |
| A close with a zero linger time clears the counters, so everything looks unread | It also clears the peer's port, which must match |
| A lookup during the handshake can find an earlier socket with the same ports | The host's end must be established first |
| A worker still holds the socket, or the report is lost | No report, so 502 |
| The instance has gone by the time of the second dial | 502. A rejection would send the request to another instance |
| Another kernel may count differently | Four trials on loopback at the host's start. If one fails, each request gets a new connection |
| `MSG_PEEK` counts as unread | Stated in the promise |

## Options

A prototype was compared with the previous code and with nginx without retries, in one run each. Failed requests:

| Scenario | Before | Per client | Shared between clients | nginx |
| --- | --- | --- | --- | --- |
| Node blocks beyond its keep-alive timeout, of 10 | 0 | 0 | 0 | 9 |
| Race with the idle timeout, of 3,200 | 0 | 0 | 0 | 104 |
| gunicorn `--max-requests`, of 800 | 0 | 0 | 0 | 31 |
| `maxConnections` that the scan misses, of 200 | 1 | 0 | 0 | 0 |
| Another client's background task raises, of 3 | 0 | 0 | 3 | 3 |
| Another client's Go handler works on, of 6 | 0 | 0 | 6 | 5 |
| The same client's background task raises, of 3 | 0 | 3 | 3 | 3 |
| The app reads from a reused connection and closes, of 40 | 0 | 40 | 40 | 40 |
| uvicorn `--limit-concurrency`, of 200 | 0 | 1 | 0 | 0 |

Sharing cut Express's total CPU from 880 to 676 µs a request, but nothing proves that a handler has finished, so it was
not built. The last three rows are inherent in keep-alive. They are why one failure on a reused connection ends reuse
for that app on the host, and why `--app-connections per-request` exists.

Rejected by argument: a `pidfd_getfd` duplicate of the app's socket hides its close, and `SIOCINQ` is stale once read.
The proof alone, with the old eviction, still dialed for 0.8 to 1.0 of the requests. Preferring the instance that has a
client's connection, and connecting in advance, gained nothing beyond noise.

## Changes from the prototype

- **Every request can be resent.** The prototype gave chunked bodies and those above 64 KiB a new connection without a
  copy. That excludes gRPC, and loses such a request if kept connections make the app refuse the new one. Now the
  router gets no credit until the app is seen to read, so the stream's window bounds the copy. A body of 16 KiB or
  more is polled for that, which can delay an upload by 1 ms.
- **Bounds.** The prototype kept 2,048 connections on each loop. An instance may have 512 tasks, and some servers have a
  thread for each connection, so the bound is 256. The host does not learn when a client leaves, and a frame for that
  would need a new protocol version. Connections whose client has sent one request are therefore bounded by 32. A cache
  of client IDs recognizes a client that returns after its eviction; without it, more than 32 clients in rotation would
  never reuse a connection.
- **Connections that nobody may reuse stay open** in the same pool, as after `HEAD`, a 5xx or a trusted proxy's request.
  That replaces the delayed close. An `h2c` connection whose server may have buffered a body stays open in every mode.
- **Learned limits.** A limit that only cost time expires after a minute. One that failed a request does not.
- **A TCP proxy inside the instance** reads a request that its single-threaded server has not accepted. So an unanswered
  request also lowers the limit after 1 s, until the app has once had two kept connections.

A first version let a loop evict the connection that it had just kept, while another loop held the other 256. The test
of that bound caught it in one of three runs.

## Results

Node's `http` module with 1 KB responses, 2,000 requests/s from `h2load --h1` without TLS, one router and one host on six
CPUs. Four alternating runs of 5 s each, the first of which includes the JIT's warm-up. The machine was shared with
other builds and tests, at a load average of 18 to 25 on 32 CPUs. CPU is in µs a request, read from `/proc`.

| Clients | Version | Platform CPU | App CPU | Dials a request |
| --- | --- | --- | --- | --- |
| 16 | `298e2f1f` | 185, 181, 200, 201 | 221, 160, 164, 161 | 1.0 |
| 16 | New | 117, 127, 134, 119 | 79, 45, 49, 44 | 0.002 |
| 256 | `298e2f1f` | 184, 193, 178, 175 | 240, 175, 154, 164 | 1.0 |
| 256 | New | 155, 156, 138, 134 | 127, 88, 66, 68 | 0.08 to 0.09 |

The new version includes other changes of the same period. Latency was not measured.

Clients then sent POSTs at the servers' idle timeouts, and the apps logged each one. None ran twice. One run each:

| Server | Requests | Resent | Failed |
| --- | --- | --- | --- |
| Node | 96 | 5 | 0 |
| uvicorn | 3,200 | 254 | 0 |
| Go, HTTP/1.1 | 3,200 | 112 | 0 |
| Go, `h2c` | 3,200 | 0 | 1, and reuse ended |
| Debian's gunicorn with threads, `--max-requests 100` instead of a timeout | 3,200 | 112 | 0 |
| gunicorn 25.3, likewise | 3,200 | 0 | 0 |
| uvicorn `--limit-concurrency 10`, one request from each client | 200 | 0 | 1, with its 503 |

Go's HTTP/2 server reads on after its GOAWAY, so the kernel has no proof. The GOAWAY itself says that the stream was not
processed, but the promise accepts only the kernel's word.

## Cost

An awake instance that has had a kept connection holds one more netlink socket. Each connection takes one lookup, and
each reuse one `recv` with `MSG_PEEK`. A client can now be delayed by its own earlier handler on every runtime.

## Tests

`resend_test.go`, `connection_limit_test.go` and `reuse_test.go` of the forwarder use the real kernel.
`TestRequestThatAServerHasReadIsNeverResent` and `TestRequestThatAServerClosesUnreadRunsOnce` run Node, gunicorn, uvicorn
and Go in a cluster, with and without root.
