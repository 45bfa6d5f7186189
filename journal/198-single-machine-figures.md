# The first release's figures on one machine

These were published with `eb3fcdb`. Their wakes mapped plain, cached and shared images of minimal servers, which real apps do not resemble
([225](225-real-mix.md)) and which [360](360-page-files.md) replaced. A deploy of equal files did not yet boot the app.

Unless stated, figures are for one router and one host with default settings, over loopback. [Scaling](181-cluster-figures.md) covers
clusters, and [Benchmarks](../bench/README.md) gives the method. Slashes separate runs.

| Subject | Conditions |
| --- | --- |
| Machine | An otherwise idle 32-vCPU AMD EPYC VM with Linux 6.18 |
| Steal | CPU-seconds that the hypervisor withheld during a run. It raises latency sharply |
| Peers | Two chained hops of nginx 1.22, HAProxy 2.6 or `httputil.ReverseProxy`, run in turn after Cirrus. They have no TLS between the hops unless stated; Cirrus always has mTLS |
| Images | A Go server of 2 MiB: 220 distinct images in the standard mix and the burst, 200 for sustained wakes, otherwise one for each service |
| Page cache | Images are cached unless stated. This VM's kernel evicts idle pages after a minute or two, so each run follows its deploy at once |

## Targets

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| Cold time to first byte, standard mix | p50 5 ms, p99 10 ms | p50 4.3 ms and p99 7.8 ms in the [median run](#the-standard-mix) | Met in five of seven runs; missed in the two with most steal |
| Warm p99, standard mix | At most nginx | 1.7 to 3 times nginx | **Missed** |
| CPU per request, standard mix | At most nginx; half of ReverseProxy | 79% to 98% of nginx; 37% and 48% of ReverseProxy | Met |
| CPU per request, one service | Half of nginx | [42% to 52%](#proxy-cost) | Met in three of four runs |
| CPU per stream message | At most nginx | [37% to 40%](#proxy-cost) | Met |
| Memory per idle stream | 4.5 KB | [0.9 KB; 14.8 with TLS clients](#proxy-cost) | Met without TLS |
| Unloaded wake of Node, Python and Java | 20 times as fast as cold exec | [8 to 47 times](#unloaded-wakes) | **Missed** for Node and Python with no heap |
| Image not in the page cache | 2 times cached | 1.2 to 1.9 times; 2.1 in one run of Go with a heap | Met, except in that run |
| Routing's share of a wake | 0.5 ms plus round trips | 0.59 / 0.80 / 0.70 ms: a routed request to an awake app minus a direct one | **Missed**, counting the loopback round trips |
| 1,400 of 20,000 services woken in 100 ms | p99 500 ms | 883 / 377 / 375 / 337 ms | Met in three of four runs |
| Warm p99 in the 3 s around that burst | Under 20 ms | 33.9 / 24.4 / 20.4 / 20.0 ms | **Missed** |
| Sustained wakes, teardown included | 4,000/s | 20 s at that rate queue to a p99 of 4.4 / 3.2 / 3.1 s, without a failure. That implies about 3,400/s | **Missed** |
| One router from 1 to 8 cores | 6 times | [4.0 to 4.7 times](#router-throughput) with HTTP/1.1 | **Missed** |

## The standard mix

20,000 services receive 6,000 requests/s with Zipf popularity, 4,000 streams and 200 wakes/s, for 30 s after 8 s of
warm-up. No request failed. Latency is in milliseconds; CPU and memory are those of both hops. The peers' apps always run.

| Run | System | Cold p50 | Cold p99 | Warm p50 | Warm p99 | CPU µs per request | MB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | **Cirrus** | 5.1 | 10.4 | 1.5 | 4.1 | 393 | 333 | 9 |
| | nginx | | | 1.1 | 2.3 | 495 | 762 | 2 |
| 2 | **Cirrus** | 4.2 | 7.2 | 1.3 | 3.6 | 385 | 348 | 2 |
| | nginx | | | 1.0 | 2.1 | 486 | 762 | 0 |
| 3 | **Cirrus** | 4.3 | 7.8 | 1.4 | 3.7 | 394 | 336 | 2 |
| | nginx | | | 1.1 | 2.2 | 495 | 761 | 1 |
| 4 | **Cirrus** | 8.4 | 24.1 | 2.9 | 14.7 | 514 | 361 | 213 |
| | nginx | | | 1.3 | 4.9 | 525 | 762 | 40 |
| | nginx, mTLS | | | 1.9 | 49.0 | 636 | 1,152 | 89 |
| | HAProxy | | | 1.2 | 7.5 | 443 | 83 | 48 |
| | HAProxy, mTLS | | | 1.4 | 5.1 | 672 | 370 | 29 |
| | ReverseProxy | | | 2.2 | 7.6 | 1,074 | 1,143 | 73 |
| | ReverseProxy, mTLS | | | 2.6 | 14.4 | 1,186 | 1,899 | 87 |
| 5 | **Cirrus** | 4.8 | 9.9 | 1.3 | 3.5 | 391 | 345 | 3 |
| | nginx | | | 1.0 | 2.1 | 479 | 761 | 0 |
| 6 | **Cirrus** | 3.7 | 6.2 | 1.1 | 2.8 | 377 | 332 | 1 |
| | ReverseProxy | | | 1.6 | 3.3 | 1,022 | 1,137 | 1 |
| 7 | **Cirrus** | 3.9 | 6.3 | 1.2 | 3.0 | 386 | 338 | 1 |
| | HAProxy | | | 1.0 | 1.9 | 424 | 79 | 0 |

Cirrus in run 3:

![Cold and warm latency by percentile](198-latency.svg)

## Unloaded wakes

Milliseconds from a client's connection to the response head. Each row is one image of a minimal HTTP server, deployed
without `--warmup`. Images have 2 (Go), 7 (Node), 10 (Python) and 45 MiB (Java), plus the heap. Each figure is the median
of 15 wakes (5 for cold exec, 3 for absent); the restore and the speedup use the median run.

| App, heap MB | Cached | Of that, the restore | Evicted | Absent | Cold exec | Speedup |
| --- | --- | --- | --- | --- | --- | --- |
| Go 0 | 3.8 / 3.7 / 3.7 | 2.2 | 4.6 / 4.7 / 4.2 | 13 | 7.4 / 9.8 / 6.4 | 2 |
| Go 200 | 3.6 / 3.7 / 3.9 | 2.3 | 7.7 / 6.2 / 4.6 | 1,056 | 587 / 628 / 592 | 161 |
| Node 0 | 5.3 / 6.2 / 5.8 | 3.4 | 8.2 / 8.4 / 8.4 | 40 | 51 / 41 / 44 | 8 |
| Node 200 | 5.9 / 6.5 / 6.9 | 3.6 | 8.3 / 9.1 / 8.9 | 850 | 267 / 308 / 320 | 47 |
| Python 0 | 4.7 / 5.2 / 5.2 | 3.2 | 7.1 / 7.6 / 8.0 | 47 | 66 / 50 / 64 | 12 |
| Python 200 | 5.0 / 4.9 / 5.1 | 3.2 | 9.1 / 9.4 / 9.7 | 931 | 204 / 192 / 208 | 41 |
| Java 0 | 7.5 / 8.9 / 8.5 | 5.0 | 12.6 / 13.7 / 11.9 | 178 | 186 / 202 / 191 | 22 |
| Java 200 | 7.1 / 7.6 / 7.2 | 4.4 | 11.0 / 11.7 / 11.6 | 890 | 339 / 339 / 353 | 47 |

"Evicted" means that the image, but not the runtime's or the app's own files, is out of the page cache. "Absent" means
that the host first downloads it from another host on the same machine. Cold exec has no sandbox and no router.

## Proxy cost

| Load | Figure | Cirrus | nginx | HAProxy |
| --- | --- | --- | --- | --- |
| One service, 25,000 requests/s of 1 KB | CPU µs per request | 66 / 55 / 53 / 64 | 126 / 124 / 125 / 130; mTLS 145 | 156; mTLS 182 |
| | p99, ms | 6.2 / 5.0 / 4.6 / 9.7 | 2.7 / 2.6 / 2.7 / 3.9; mTLS 12.1 | 7.8; mTLS 4.5 |
| 1,000 streams of 20 messages/s | CPU µs per message | 25 / 24 / 25 | 65 / 59 / 68 | 27 / 26 / 27 |
| 8,000 idle WebSockets | KB of RSS for each | 0.9 | | 9.4 |
| | With TLS clients | 14.8 | | 23.7 |

Beside other traffic, garbage collection can double the memory of an idle stream.

## Router throughput

Thousands of requests/s in closed loop, with 8 services and 1 KB responses. The load, the host (with 8 event loops) and
the apps share the other 24 cores. Steal was 55 / 9 / 53 / 29 / 1 / 1 / 0. The router kept only 4.7 to 7.4 of its 8 cores busy.

| Clients | 1 core | 8 cores |
| --- | --- | --- |
| HTTP/1.1 | 54 / 64 / 51 / 54 / 65 / 63 / 63 | 237 / 256 / 208 / 230 / 282 / 279 / 293 |
| HTTP/1.1 with TLS | 47 / 55 / 43 / 51 | 202 / 241 / 183 / 224 |
| HTTP/2 with TLS | 37 / 44 / 33 / 42 | 91 / 184 / 143 / 174 |

## Client commands

Median milliseconds, for a Python app with files of 25 KB. Three controllers and three hosts use one disk.

| Command | 1 MB | 500 MB |
| --- | --- | --- |
| `deploy`, every file new | 432 / 396 / 389 | 7,579 / 6,595 / 6,389 |
| `deploy`, one file changed | 376 / 351 / 364 | 1,472 / 1,483 / 1,536 |
| `deploy`, nothing changed | 29 / 29 / 31 | 257 / 241 / 293 |
| `update` | 26 / 23 / 26 | 26 / 24 / 28 |
| `status`, `services`, `logs` | 19 to 23 | 20 to 23 |

## Reproducing

```sh
sudo apt-get install nginx-light haproxy wrk nghttp2-client
go build -o cirrus-bench ./bench/cirrus-bench
./cirrus-bench compare bench/workloads/standard.json --output-directory results
./cirrus-bench report results/cirrus-1.jsonl.zst --plot docs/latency.svg
./cirrus-bench compare bench/workloads/hot.json                     # or messages
./cirrus-bench compare bench/workloads/burst.json --targets cirrus  # or sustained-wakes
./cirrus-bench compare bench/workloads/idle-streams.json --targets cirrus,haproxy  # and with --client-tls
./cirrus-bench wake --images cached,evicted --wakes 15 --execs 5
./cirrus-bench wake --images absent --wakes 3 --dev-arg=--hosts=2
./cirrus-bench wake --runtimes go --heap-mb 0 --wakes 31 --routing
./cirrus-bench commands
PROTOCOLS="http1 http1-tls h2" bench/router-scaling 1 8
```

## An idle host

Read from `/proc` for an idle host under `cirrus dev`, on a 32-core AMD EPYC VM shared with other load. The last row follows `cirrus-bench deploy bench/workloads/standard.json` and a restart; its descriptors belong to 1,402 sandboxes prepared for a burst of wakes, whose own memory is not included.

| Host process | Anonymous memory | Threads | Descriptors | CPU | Bytes read and written |
| --- | --- | --- | --- | --- | --- |
| No service, `GOMAXPROCS=2` | 9 MB | 9 | 33 | 0.4% of a core | 350 B/s |
| No service | 16 MB | 30 | 107 | 0.4% | 370 B/s |
| 20,000 dormant services, 220 snapshots | 83 MB | 35 | 7,089 | 0.4% | 330 B/s |

A burst larger than the sandbox pool took about three times as long.

## The gate and placement

AMD EPYC, 32 cores, shared with other work; three runs each.

| Figure | Result | Command |
| --- | --- | --- |
| Warm acquire and release, with 1 / 500 / 10,000 awake services in rotation | 114–117 ns / 158–181 ns / 1.0–1.4 µs; no allocation | `go test ./internal/host/core -bench .` |
| A host's heap per dormant service and replica | With one revision, after a wake: 734–745 bytes with a shared image, 913–938 with its own. The kernel's memory for the [sandbox pool](../docs/internals/snapshots.md#the-sandbox-pool) is not included | `go test ./test/spread -bench DormantMemory -benchtime 1x` |

One placement plan for 10,000 hosts and 100,000 shards takes 68 ms, 119 ms with 500 failed hosts, and 302 ms for a new cluster
(`go test -bench . ./internal/controller/placement`).

## Reseeding

The deploy searches the stopped app's memory for the generators, and the restore overwrites them: 8 to 25 small writes
for the test apps. The table has medians in milliseconds, without and with reseeding, for a first request that uses every
generator, TLS included. They are from `go test ./internal/driver/reseed -run NONE -bench . -benchtime 3x` on a 32-core AMD EPYC VM
that was shared with other load, with one image of each kind, in the page cache.

| App | Wake | Snapshot build |
| --- | --- | --- |
| Go | 6.5 / 6.4 | 175 / 174 |
| Node, with a worker thread | 41.4 / 40.6 | 757 / 1,059 |
| Python, two processes | 6.9 / 7.0 | 523 / 615 |
| Java | 68.0 / 66.5 | 3,406 / 3,674 |

## The memory guard and first requests

On an AMD EPYC VM, a guarded call takes about 0.04 ms, or 0.3 ms if it converts memory or is a clone's `getrusage` or `times`. One instance's calls can use a quarter of a host core. The first full
garbage collection after a wake is slower than later ones, because it copies the pages
that it writes.

The command is `go test ./internal/driver/snapshot -run '^$' -bench Guard -benchtime 50x`. Fifty warm-up requests changed the wakes of minimal servers by less than 0.5 ms.
Until [373](373-runtime-work-at-a-wake.md), V8's expired timer added about 8 ms to the first response of an Express app.
