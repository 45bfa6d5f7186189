# Uploads over a long round trip

HTTP/2 had a fixed window of 256 KiB, and entry 263 had just fixed HTTP/1's receive buffer at 512 KiB.
A 20 MiB upload over TLS, with a 100 ms round trip, three alternating runs. Direct is Go's server, whose HTTP/2 window is 1 MiB.

| | Direct | Before | After |
| --- | --- | --- | --- |
| HTTP/1 | 1.67-1.89 s | 6.8-7.5 s | 1.68-1.93 s |
| HTTP/2 | 2.91-2.94 s | 9.2-9.4 s | 1.71-1.80 s |

The kernel had no netem, and a delaying TCP proxy hides the receive buffer, so the test delays packets in a TUN device.

| Option | Assessment |
| --- | --- |
| A large window for all | 750 MiB for one connection's 250 streams |
| Sizing by `TCP_INFO`'s round trip | Behind a TCP balancer that is the balancer's |
| A larger fixed `SO_RCVBUF` | `rmem_max` caps it, at 208 KiB on many systems |
| **A budget of 64 large uploads, 16 per project** | 192 MiB of HTTP/2 windows at most. HTTP/1 keeps autotuning while it holds a unit |

Uploads beyond the budget keep the old speed. A stream keeps its unit until it ends, since a window cannot be taken back.
An HTTP/1 connection keeps its autotuned buffer between requests, and needs a unit again for its next body.
