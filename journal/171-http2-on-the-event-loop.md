# HTTP/2 on the event loop

## Problem

Browsers use HTTP/2, and through net/http it cost several times the router CPU of HTTP/1.1
([044](044-router-cpu-and-memory.md)): a goroutine per stream and per frame write, a flush per response,
and a message to an event loop and back for each event. The floor is that of HTTP/1.1, one read and one
write, plus HPACK.

## Options

| Option | Result |
| --- | --- |
| Keep net/http and raise `GOGC` | 16% less CPU ([033](033-event-loop-wake-ups.md)) |
| An own framer and HPACK | Not built. They are the parsers of untrusted input, and take only 9% (reading) and 8% (HPACK encoding) of the new profile |
| `x/net`'s framer and HPACK, with own stream states and flow control on the loop | Chosen: `e40f432`. Its parent has the net/http server |

## Result

`bench/router-scaling` on an idle 32-vCPU AMD EPYC VM: closed loop, TLS, 1 KB responses, two hosts, 2 s per run,
`b888040` and `53d7e21` alternately. Each connection has one stream at a time, which is the worst case for
batching. The newer commit also has the changes of [172](172-tls-record-layer.md) and [173](173-router-scaling.md);
the last row shows that they gain nothing on one core.

| Router µs per request | Before | After |
| --- | --- | --- |
| HTTP/2, 1 core | 111 / 94 / 92 | 25 / 22 / 27 |
| HTTP/2, 8 cores | 172 / 141 / 152 | 38 / 37 / 35 |
| HTTP/1.1, 1 core | 25 / 20 / 21 | 23 / 22 / 22 |

## Decisions

- The framer cannot resume a partial read, so it gets only whole frames and whole field blocks. It then has no
  state between calls, and one per loop serves all connections, which saves each its two buffers.
  The header timeout of [110](110-slow-http2-heads-and-acme-back-off.md) became a plain timer, and now sends GOAWAY.
- The first design moved a connection between loops only while it had no stream, as HTTP/1.1 does. A busy gRPC
  connection never has none, so all those opened at light load would stay on one loop for good. Sending GOAWAY
  to rebalance would make clients reconnect. Instead a stream's exchange may run on another loop, through posted
  copies, and the connection follows after four streams in a row.
- net/http bounded rapid resets by its count of handlers. Here a reset frees its stream at once, so there is a rate
  limit. Exceeding it sends a graceful GOAWAY, since cutting the connection would end other users' streams behind a proxy.
- Both HTTP versions had their own lingering close. Package `linger` now serves both.

## Checks

h2spec 2.2.1 with `--strict`, against a deployed app: 146 of 146 with TLS. Without TLS 145, because the port also serves
HTTP/1.1, and answers an invalid preface with a 400. The frame fuzzer's first run found only 5 new inputs in
25 s, because it kept minimizing inputs whose coverage depends on timing. With `-fuzzminimizetime 1x` it found 226
in 52,000 executions, and no failure. That is a short run. Chromium 156 echoed 400 concurrent uploads of up to 320 KB
intact, in one run.
