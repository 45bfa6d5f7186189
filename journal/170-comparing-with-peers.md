# Making the comparison work for every peer

## Peers with TLS between their hops

In the standard mix they ran the generator out of descriptors. A peer needs a connection for each open request. When
its pool is empty, handshakes delay its workers, more requests overlap, and those need more handshakes.

| Change | Result on 18 cores of a shared machine |
| --- | --- |
| Fill the pool before the load, for all streams and 200 ms of requests; keep idle connections for an hour | All three still ran out of descriptors |
| Also limit each source of requests to 512 in progress, and give ReverseProxy 8 threads per hop | All three finished without a failure |

The limit applies to Cirrus too, and waiting for it counts as latency. At 5,800 requests/s it binds only after a
stall of about 90 ms. Whether the limit alone would suffice was not measured; the filled pool stays, since a router's sessions
are also open before the load.

`idle-streams.json` opened 2,000 streams a second, and HAProxy with mTLS did not finish. It now opens 800.

## Memory per idle stream

| Method | KB for Cirrus, plain clients |
| --- | --- |
| RSS at the end minus RSS at the start | -0.98 / 1.08 |
| Least-squares slope, without the first quarter of the streams | 0.04 / 1.79 |
| Median slope (Theil-Sen) | 0.1 / 1.2 / 1.2 / -2.6 on an idle machine, 2.4 / 2.5 / 2.1 on a loaded one |
| Median slope, after a restart of the cluster | 1.2 / 1.1 / 1.2, and 1.6 on a loaded machine |

The guess behind the median, also in the message of `445fc8a`, was that the host briefly allocates 20 MB to save its cache. That was
wrong. An allocation profile showed 27 MB for fetching the artifact during the deploy, which the runtime then returned to
the kernel while the streams opened. The restart removes it.

The plain figure is near the live heap ([030](030-multiplexed-sessions.md)), since opening plain streams makes little garbage.
Beside other traffic, expect up to twice as much. By the same slope, in one run each, HAProxy took 9.4 KB, HAProxy with
mTLS 61.5 KB and nginx with mTLS 109 KB.
