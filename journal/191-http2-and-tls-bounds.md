# Bounds in HTTP/2 and the TLS record layer

A second reading of [171](171-http2-on-the-event-loop.md) and [172](172-tls-record-layer.md) found four defects, each reproduced before its fix.

| Defect | Fix | Rejected option |
| --- | --- | --- |
| Sixteen queued uploads filled the connection's 4 MiB window, and a leased upload made no progress for 30 s. The net/http server had the same windows | The connection's window covers all streams. A stream gets 64 KiB until its lease, then 256 KiB | 16 KiB until the lease would fit 4 MiB, but cost most uploads a round trip |
| A response that had ended, and that the client never accepted, kept its data and connection without a lease, deadline or timer | Reset after `--keep-alive-timeout` without progress, as in HTTP/1 | |
| DATA that crossed a reset got a second one, against RFC 9113, section 5.1 | Discarded, up to the highest stream that the router has reset | Discarding it on all closed streams, which would hide a client's error |
| 64 KiB of KeyUpdate messages occupied a loop for 16 ms; empty records took 0.45 ms | At most 32 in one read | A count of consecutive records without data, which one byte of data resets |

One connection can now hold 62.5 MiB of uploads, but only with 250 leases. Without leases it holds 16 MiB, and a waiting request a quarter of what it did.

curl echoed 200 MB intact over HTTP/2 with TLS 1.2 and 1.3, and over HTTP/1.1. nghttp did so with 3 MB, padding, trailers and a 1 KiB window. h2load
completed 200 concurrent uploads of 3 MB at a cap of 1. After a host or a router was killed, curl reported an error for HTTP/1.0, 1.1 and 2, as did grpcurl after a host was.
