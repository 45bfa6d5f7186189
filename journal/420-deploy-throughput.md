# 420: Deploy throughput, blob reads and the controller's restart

## One artifact, many deploys

[228](228-shared-artifact-verification.md) let deploys share a verification in progress. By reasoning, that is not enough: in a stream of deploys the next
verification starts as the last one ends, so each of three controllers keeps eight readers busy on all three. That version was never measured.

| Option | Verdict |
| --- | --- |
| Keep a success for a fixed time, or for ten times its duration | Not built: whether a redeploy finds a corrupt copy would depend on timing |
| Keep a cheap checksum of each verified file | Not built: memory for each blob, and it still reads every byte |
| **Keep a success until the deploy that verified has ended** | Chosen. That deploy relies on the count for as long, a deploy that overlaps no other always verifies, and there is no constant |

Three 8-core controllers, one run each, with an artifact of 9 MB:

| Hosts | Deploys/s of an existing snapshot | Mean time of the step that verifies | Limit |
| --- | --- | --- | --- |
| 168, on 7 machines | 840, through one controller | 1.5 ms | The hosts, which also booted real apps |
| 2,013, on 11 machines | About 900 | 1.5 ms | The hosts' machines; the controllers used 4 of 8 cores |

[422](422-full-load.md) has the rate with enough machines. The last measured rate had been 40 to 110 a second, on smaller controllers.

## Many hosts, one artifact

When the 2,013 hosts first fetched that artifact, the controllers' RSS rose from 0.25 GB to between 1.5 and 2.5 GB. Each call read its blob and then waited for one
of eight decoders. Reads now wait for one of 32 slots first. `BenchmarkBurstOfReads`, 1,000 reads of 4 MiB, alternately on a loaded machine:

| | Peak heap, MiB | Time, s |
| --- | --- | --- |
| Before | 6,618, 4,427, 5,625 | 1.7, 1.7, 2.0 |
| After | 671, 622, 727 | 1.3, 1.2, 1.4 |

Responses that wait for a slow network are still unbounded. Holding the slot until the write ends would bound them, but a few cut-off hosts could then block every download.

## What a build costs

A profile of 24 real deploys on one host had 1.6 s of the host's CPU for each, besides the app's boot. 45% was the search for random generators, half of it
for Python's. A build of the test app cost about 0.2 s. Neither was changed: 417 real services took 67 s on seven machines.

## The restart

`BenchmarkStoreSize` with 100,000 services took 20 s and 50 s of CPU. [352](352-store-size.md) had blamed garbage collection for 46% of the CPU, so I expected
a larger heap during the start to be a cheap gain. With `GOGC=400` it took 21.5 s and 37 s of CPU: in the whole benchmark, two thirds of the marking ran on idle cores. One run each.
The serial parts are etcd's key index and its range reads, and both follow the number of keys. Nothing cheap was left, and nothing was changed.
