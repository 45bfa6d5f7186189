# 179: The tail from commit to acknowledgement

## Problem

At a saturating 1,850 deploys/s on 2,000 hosts, 98.2% of pushes took under 100 ms. The target is 99% at 1,000/s.

## Wrong guess: a batching delay or a serial step

The feed's send interval is 50 µs per subscriber, which is up to 100 ms at that size. But a push waits for the feed only while a shard moves. Otherwise it is one parallel call to each host of the shard, without a timer or a disk write.

## Measurements

`BenchmarkControlPlane`, changed to start from a backup with 200,000 services. Three controller processes with `GOMAXPROCS=4`, simulated hosts, open loop at 1,000 deploys/s, 18 cores of a machine whose other cores were overloaded. These times include the commit itself.

With 2,000 hosts (one run of 15 s), p50 was 8 ms and p99 115 ms. Nearly every quarter second with a time above 50 ms lay within 1.5 s before the end of a controller's garbage collection. The heap has about 350 MB in 4.8 million objects, and each controller collected every 6 to 8 s.

So I tried a larger `GOGC`, with 200 hosts and 25 s for each value, alternating in the same processes:

| `GOGC` | p50, ms | p99, ms | Peak memory |
| --- | --- | --- | --- |
| 100 | 17, 6, 5 | 56, 22, 22 | 1.1 GiB |
| 300 | 22, 5, 6 | 102, 18, 27 | 1.6 to 1.7 GiB |

It gained nothing, so the default stays. The first pair ran at a load average of 70 and the second at 21: contention for the machine moved the tail far more than the setting did. The remaining lead is fewer heap objects per service, such as a mirror of encoded records.
