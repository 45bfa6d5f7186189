# Router CPU and memory

All figures are for the router process alone, read from `/proc`, on a 32-core VM shared with heavy other load (load average 30 to 140). Compare them with each other, not with a quiet machine. One event loop, 1 KB responses, 192 concurrent requests, loopback.

## CPU per request

| Client | µs | Allocations |
| --- | --- | --- |
| HTTP/1.1, keep-alive (wrk) | 20.1 / 20.1 / 22.2 | 1.2 |
| The same with `--access-log` | 29.6 / 31.3 / 35.5 | 10.3 |
| The same without it, at load average 105 | 23.6 / 25.1 | 1.2 |
| Over TLS, at that load, one run | 37.7 | 5.0 |
| A new connection per request, at that load, one run | 61.2 | 8.4 |
| h2c (h2load), at that load | 152 / 175 | not counted |

The floor for keep-alive is one read and one write on the client socket, as session writes are shared by many requests. In the profile, system calls take 72%, mostly the write, which on loopback runs the receiver's TCP stack too. Parsing, routing, rewriting and admission together take 10%, the response head 3%, and session encryption 5%. Removing all of the router's own code would gain about an eighth, so it was not tuned further. The activator buffer's one mutex was not measured under contention.

The access log adds about half again, which is why it is off by default. It uses `log/slog` on its own goroutine.

HTTP/2 costs six to seven times as much. The profile is flat and mostly inside net/http: a goroutine per stream and per frame write, a flush per response, allocation and garbage collection. The event loop takes 9%. Closing the gap needs an HTTP/2 server on the event loop, with `x/net`'s framer and HPACK. That is the largest remaining gain for browser traffic, and it was not attempted. With the library, h2spec passes 142 of 145 cases (run against the router's 404 path). The other three are net/http's choices: it closes on a repeated SETTINGS entry, and answers connection-specific fields with a response instead of a stream error.

## Memory per idle WebSocket

Growth over 8,000 streams after garbage collection, one run each, without kernel socket memory.

| Client | Heap | Anonymous RSS |
| --- | --- | --- |
| Plain | 662 B | 841 B |
| TLS | 5,164 B | 9,082 B |

The copy of the request and the failover state are in a pooled object that is returned at the response head. With TLS, the largest items are `crypto/tls`'s two AES-GCM key schedules and its connection state.

## A 40 ms delay on new TLS connections

Opening those 8,000 TLS streams from Python took minutes. Nothing answers the client's TLS 1.3 Finished message, so its acknowledgement is delayed, and a client with Nagle's algorithm holds its request until then. Setting `TCP_QUICKACK` after the handshake cut the median time from connect to response from 52.1 ms to 7.9 ms (30 connections each).
