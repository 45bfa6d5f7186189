# One stream for each h2c connection, on the event loop

## Problem

All clients of an h2c app shared one `http.ClientConn`, and so its flow-control window, its stream limit
and its GOAWAY. Its goroutines also wrote RST_STREAM some time after the lease was released, so an app at
cap 1 saw two streams.

## Options

1. Keep multiplexing, and open more connections when a window or a stream limit runs out. The limit is
   unknown until the app's SETTINGS arrive, and a stream that has started cannot leave a connection whose
   window another one exhausts later.
2. One `http.ClientConn` for each stream. It has no call that returns after the reset is written, nor one
   that says whether a request was written, and each open stream would cost several goroutines.
3. One stream at a time on each connection, with `http2.Framer` on the event loop, in the pool of the HTTP/1.1 relay.

Option 3 was built. Nothing is shared, so there is no scheduler. The reset and the close are system calls that
precede the release. Before reuse, one `MSG_PEEK` looks for a GOAWAY that the loop has not read yet. The price is
a descriptor for each open stream, as with HTTP/1.1.

Host CPU in microseconds per request, measured as in journal 270:

| Server | Before | After |
| --- | --- | --- |
| Go | 620, 555, 599 | 219, 215, 223 |
| Node | 570, 570, 562 | 413, 389, 244, at 1, 0.87 and 0 dials per request as the reuse policy learned |

A stream above a GOAWAY's last stream ID was provably not processed, but its bytes did reach the instance. Promise 1
forbids the replay, so it gets `instance_failed`. A server with the two-phase GOAWAY never causes that.

## Upgrades

An upgrade goes to the same port in HTTP/1.1, as it would directly. Translating it to RFC 8441 was not built.
If the app speaks only h2c, the 502 says so, and does not count toward retiring the instance, since any client could cause it.

## What the differential test found

On `eb3fcdb`, a 304 from an h2c app gained `Content-Length: 0`. The new relay does not add it. One difference
stays: a response that announces trailers loses `Content-Length`, because HTTP/1.1 cannot carry both.
