# 1764: An idle app connection is not free, and a close is not harmless

## Problem

An independent test of the kept connections of [1761](1761-app-connections-are-kept-with-proof.md) found five failures that `298e2f1f` did not have.

| App | Failure | Cause |
| --- | --- | --- |
| Node `h2c` that answers 202 and stores the body slowly | 32,768 of 60,000 bytes | A blocked event loop looked like a connection limit, and the limit closed a connection whose server had buffered a body |
| The same, with a handler that outlasts the idle timeout | 49,152 of 60,000 bytes | No inbound connection survives a suspension |
| A forking server with 4 MiB a worker; 140 clients in sequence | Out of memory, and another client's stream was cut | The host did not learn that a client had left |
| Four threads behind HAProxy in TCP mode | The fifth client waited 60 s | The proxy reads each request, so nothing showed that it waited |
| Four threads, one of them in an abandoned computation | A request waited 23.5 s | The app was busy, and had once served four connections |

They have two causes. The host kept a connection until it had evidence of harm, and it closed one on a guess.

## Decision

1. **A connection is kept only for a connected client.** The router reports each client's end on the sessions that it has used.
   A connection without a client closes 250 ms after its response, the delay of [1122](1122-complete-response-looked-like-a-disconnect.md).
   That replaces the cache of client IDs, which guessed who would return. A forking server gets no kept connection.
2. **A new connection without input for 250 ms retires all earlier ones**, without any evidence. They lose their client, and so close by rule 1.
   Evidence only decides whether a limit is remembered for a minute: the app sleeps beside an unread request, or it answers within 50 ms of such a close.
3. **Only the app closes a connection that may hold a body**, within the minute after its response. For a limit, a bound, a waiting request or a suspension, the host sends GOAWAY.
   A save waits up to 30 s for the app's close, and a wake ends that wait. When the client cancels its next request on the connection, only that stream is reset.
   The exceptions are the instance's stop, the host's quota of descriptors, and a reset that the host's socket does not take.

1761 assumed that the report needs a new protocol version. It does not: a host of `298e2f1f` ignores an unknown frame for a stream that is not open.
Behind a router of that release, connections last for their minute, up to the bound of 256.

## Options

None of these was built.

| Option | Why not |
| --- | --- |
| Close a departed client's connection at once | A client such as curl leaves at the last byte, when 42 of 100 Node handlers had not finished (1122) |
| Lower the limit whenever a request waits | Any app with long polls or slow responses would lose reuse and the 250 ms altogether |
| Retire, but never lower the limit | A pool of four threads would stall for 250 ms after every few connections |
| GOAWAY after each body | Node then never finishes `server.close` after an abandoned upload ([827](827-lingering-connection-blocked-a-shutdown.md)). That remains possible after the GOAWAYs of rule 3; a lost body is worse |
| Stop instead of suspending while a body may be buffered | At the default idle timeout, no `h2c` app whose last request had a body would keep its memory |
| Let a limit that failed a request expire | A crashed handler looks like a refusal, so it limits its app too. But that app then gets what nginx gives it, whereas each expiry would fail another request of a correct app. The limit is logged instead |

## What remains

- **uvicorn's `--limit-concurrency` can still answer one 503.** It refuses after it has read the request, so the request cannot be resent, and any request beside more
  connections than the app has accepted before is a trial. Only two rules avoid that. Keeping no more connections than there have been concurrent requests made 85% of the requests dial.
  A trial request of the host's own would be a request that no client sent.
- **Go's `h2c` server can still cost one 502 at its idle timeout.** It reads on after its GOAWAY, so the kernel has no proof. The frame's last stream ID would be one, but the first promise accepts only the kernel's.
- Connected idle clients still occupy the threads of a server without a bound.

## Results

The tester's five scripts pass, in two runs each on a loaded machine. The two waits fell to 0.24 s and 0.02 s.
With 30 clients that stay connected behind HAProxy, one request waited 0.26 s and the later ones at most 0.02 s. The memory test also passes with threads, and with a forking server whose clients stay.

The costs are a frame for each client connection and session, and new dials after a slow first response. A slow response that happens to follow a retired connection's close
lowers the limit for a minute, which makes the app's connections like those behind nginx. CPU was not measured again.

## Tests

`buffered_body_test.go`, `TestSaveWaitsForTheDrainOfConnections`, `TestAppConnectionClosesAfterItsClientConnection`, `TestConnectionThatNoClientCanReuseCloses`,
`TestKeptConnectionsDoNotBlockAThreadPoolBehindAProxy` and `TestKeptConnectionsDoNotBlockABusyAppThatHasLostAThread`.

## Found afterwards

- A drain of 30 s, a refused save and a shutdown of 35 s kept a process for 65 s after its idle timeout. The drain now ends early enough for the shutdown timeout. With the longest one, 55 s, a buffered body gets only 2 s.
- A recorded history reported 51 excesses of the cap, all for `h2c` services, each with an aborted request, and none before rule 3. Its app judged a request open while the TCP connection was, and ignored the stream's reset.
  Closing the connection instead would lose the earlier request's body, so the reset stays, and the guarantee names it as the end of a request.
