# Idle connections and stalled uploads

All figures are from one router, one host and a Node app over loopback, on a shared 32-core machine with a descriptor limit of 20,000.

## Idle connections

| Option | Assessment |
| --- | --- |
| A fixed share per project | Wastes most of a router with one tenant, and misses connections that send no request |
| `Connection: close` above a share | Misses those too |
| **Evict near the limit, from the project with the most** | No effect below 7/8 of the limit |

An LRU list would cost every request two updates. A scan costs nothing until it is needed, and frees 1/16 of the limit at once.
Of 18,000 connections that each sent a request and stayed open, `eb3fcdb` refused 2,000, and the new router none in two runs.
Connections with open requests cannot be evicted, so a project may also hold only 15 times as many as remain free.

The first version scanned only after an accept. Its test failed for HTTP/2: a connection counts as idle only once its output is acknowledged,
and one empty scan paused eviction for longer than the test's small headroom lasted. It now scans until the count is below the threshold,
and the test waits for that.

## Stalled uploads

Wrong guess: that the router's receive buffers were the 4-6 MB per upload. KiB of router socket memory for each of 100 uploads, one run each:

| | App never reads | App stops after 8 MB |
| --- | --- | --- |
| `eb3fcdb` | 93 | 181 |
| `SO_RCVBUF` at the lease (`b42e19a`) | 508 | 508 |
| **`SO_RCVBUF` after 1 MiB** | 108 | 495 |

So most of it must have been send buffers, which autotune to 4 MB: the client's own, and the host's to the app, which the forwarder now bounds.
The router's limit stays because autotuning has no bound below `tcp_rmem` (32 MiB here). One upload that stalled after 64 MiB held 0.66 to 1.2 MB in five of six runs.

On loopback the limit costs nothing. In alternating runs, 200 MiB took 393 ms before and 389 ms after (medians of 7), and 4 MiB took 11.1 and 9.4 ms (of 200).
By calculation it bounds an upload to about 5 MB/s at a round trip of 100 ms, which is still above HTTP/2's stream window.

The progress deadline applies to HTTP/1 bodies only. HTTP/2 always sees its client go, and promise 2 protects upgraded connections.
After 100 stalled clients closed, `eb3fcdb` still had 100 leases 65 s later. Now they end 60 s after the stall.
Not solved: a WebSocket whose app never reads or writes hides its client's departure until TCP keep-alive finds it.
