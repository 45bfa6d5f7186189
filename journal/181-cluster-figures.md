# The first release's figures on many machines

These were published with `eb3fcdb`. Load control ([320](320-rounds-and-shares.md), [330](330-router-policy.md)), the snapshot format
([360](360-page-files.md)) and the sharing of images ([292](292-sharing-and-rebuilding-snapshots.md)) have been replaced since.

The full load is 200,000 services on 2,000 hosts, with 60,000 requests/s (Zipf popularity), 40,000 open
streams, 200 wakes/s and 2 deploys/s, which keep about 6,000 services awake: `bench/workloads/full.json`.
[Benchmarks](../bench/README.md#many-machines) has the commands.

## Method

| Machines | Host machines | Router and generator machines | Controllers | Commit |
| --- | --- | --- | --- | --- |
| 721 | 667 × 1 core, 3 hosts each | 50 × 8 cores, and one spare router | 3 × 8 cores | `5381880` |
| 25, with 3% of the load | 20 × 1 core, 3 hosts each | 2 × 8 cores | 3 × 2 cores | `5381880` |
| 253 | 200 × 4 cores, 10 hosts each | 50 × 8 cores | 3 × 8 cores | `b3809b9` |
| 233 | 200 × 2 cores, 10 hosts each | 30 × 4 cores, two routers each | 3 × 8 cores | Before `b3809b9` |

Instances are restored processes of `bench/testapp`, with an image of about 2 MB. Services with equal artifact,
command and environment share an image: there are 2,220, and the woken services use 2,000. The kernel evicted
idle pages, so images of dormant services were only partly in the page cache.

The machines were VMs in three zones, joined by tunnels that used their own cores. On 253 machines, a request
straight to a plain process took 2.4–3.9 ms at p50 and 11–21 ms at p99 beside the full load. On 721, the first packet
between two machines could take seconds. Processor speed differed between machines. Each figure is from one run.

## Results

| Figure | Target | Measured | Machines |
| --- | --- | --- | --- |
| Success at full load | 99.999% | No failure in 1.87 million requests through two zones' routers | 721 |
| | | No failure in 2.89 million operations | 253 |
| Cold first byte at full load | p99 20 ms plus round trips | **Missed:** p50 18 ms, p99 98 ms. Warm: 7.9 and 68 ms | 721 |
| | | **Missed:** p50 15 ms, p99 70 ms. Warm: 6.7 and 51 ms | 253 |
| The same load per host machine | Within 25% of 721 | **Missed at p99:** p50 14 ms, p99 51 ms. Warm: 5.0 and 17 ms | 25 |
| 14,000 services woken in 3 s | p99 250 ms | p99 37 ms | 721 |
| Sustained wakes | 10,000/s | 10,000/s for 12 s; p50 28 ms, p99 622 ms. The 112 requests to undeployed services got 404 | 233 |
| One service, dormant to 10,000 requests/s | Spread in 1 s, no refusal | **Missed:** 6,898 of about 100,000 refused; p90 3.8 s | 721 |
| | | No refusal. **Missed:** requests of the second second waited up to 1.3 s | 253 |
| 5,000 requests in 100 ms to one service | Others' p99 within 2x | 22 ms during the burst, 35 ms between bursts; the excess over the cap got 429 | 253 |
| Deploys whose snapshot exists | 1,000/s | 1,460/s | 721 |
| Commit to acknowledgement, at that rate | p99 100 ms | **Missed:** 97.3% within 100 ms, 99.7% within 200 ms | 721 |
| Deploy with a new image, at full load | | p50 0.25 s, slowest 0.65 s | 253 |
| SIGKILL and restart of every process | Serving in 30 s | All 200 probed services after 27.5 s | 233 |
| Three times the full load | Prompt refusals, 90% goodput, bounded memory | **Missed:** hosts stalled, **1,328 of 120,000 streams were cut**, and the generators ran out of ports. Peak memory: 517 MB for a router, 248 MB for a host | 721 |

### Faults at full load

On 721 machines, 34 host machines, a router and the leading controller lost power. 45 s later one zone was cut off
for about 20 s, which left no controller majority. [Guarantees](222-fault-figures.md) has the promise checker's verdict.

| New requests through healthy routers | p99 | p99.9 (target 500 ms) | Failed |
| --- | --- | --- | --- |
| Before any fault, warm | 68 ms | 586 ms | None |
| After the power loss | Infinite | **Missed:** infinite | 3.47% |
| The same, without the busiest service | 137 ms | 598 ms | 0.005% |
| During the partition | 381 ms | **Missed:** 2,294 ms | 0.037% |

With three real controllers, 200,000 services and 2,000 **simulated** hosts, commit to acknowledgement has a p99 of 21–27 ms
at 1,000 deploys/s (`BenchmarkControlPlane`, three runs on an idle machine).

## Two-hour soak

`cirrus-bench soak bench/workloads/soak.json` holds 1,000 streams on one router while the two others crash in turn. No run cut one of them.

| Commit | Minutes | Deploys | Crashes | Failed requests through that router |
| --- | --- | --- | --- | --- |
| `c225c25`, at lower rates | 120 | 10,780 | 360 | None |
| `037da0d` | 120 | 28,864, of which 2 failed | 360 | **2%**, while emulated slow machines stalled restores in the same kernel |
| `7c675c7` | 23 | 5,503 | 69 | None |

At `037da0d`, leases, descriptors and memory had no trend after minute 35. Until then, controllers grew from 65 to 160 MB while their Raft logs filled.

## A million services, simulated

The real store, feed and placement ran in one process with 1,000,000 services and 10,000 simulated hosts.
They used 1.4 GiB of heap, and a controller took 21–28 s to restart. `journal/082-feed.md` and `journal/211-encoded-mirror.md` have the method.

## The first bottleneck

With small hosts, it is the home of the busiest service. Every router turns to it when a spread starts or changes,
and a one-core home then falls behind.

With small routers, it is packets. With 2,000 hosts a session rarely has two messages to batch, and each
session with an open stream is pinged when it is quiet. The 233 machines carried a quarter of the
requests with all the streams, and collapsed under a standing start of the full load.

## Resource use

A router with 1,200 requests/s, 800 streams and 2,000 hosts used 0.5–0.7 cores and 160 MB. Each controller used 1–1.4 GB, under one core when idle,
and 3–4 cores while it served 700 deploys/s.
