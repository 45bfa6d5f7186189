# The baseline

Commit `0498f471e1ac`, tagged `baseline`, is the first that does the whole main job: deploy, sleep, wake
from a snapshot, stream and release, with every test of the main job in `test/e2e` passing. Later
versions are measured against it.

## Figures

A 32-core AMD EPYC VM that ran nothing else, Linux 7.3, one controller, one router and one host, three
runs. Every image was in the page cache. The Go app is `bench/testapp` with no extra heap.

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Wake, Go, unloaded, p50/p99 ms (50 wakes, one image) | 4.6/7.6 | 6.1/22.3 | 4.7/6.2 |
| Wake, Python | 7.1/9.2 | 8.6/10.6 | 8.2/9.9 |
| Wake, Node | 31.2/37.0 | 37.8/45.0 | 34.3/41.0 |
| CPU per warm request, router and host, one service at 2,000/s, µs | 517 | 377 | 354 |
| Warm p50/p99 in that load, ms | 1.07/4.44 | 0.70/1.35 | 0.65/1.24 |
| Standard mix (220 images), cold p50, ms | 325 | infinite | 38 |
| Standard mix, cold p99 | infinite | infinite | infinite |

```sh
go run ./bench/cirrus-bench wake --runtimes go,node,python --heap-mb 0 --wakes 50
go run ./bench/cirrus-bench compare bench/workloads/light.json --targets cirrus
go run ./bench/cirrus-bench compare bench/workloads/standard.json --targets cirrus
```

The VM's processors waited 182, 297 and 6 seconds in total for the physical ones during the three runs,
so the third is the cleanest.

## What it shows

- Passing the functional tests said little about load. The standard mix collapsed in every run: more
  than 1% of wakes were refused with `no_capacity`, and in two runs busy instances died. The machine used
  about 1,200 CPU-seconds per run, of which the router and host used under a fifth.
- One service at 50,000 requests/s collapsed too, so the baseline has no valid figure for it.
- Node took five times the prototype's 6.3 ms.
