# Against the baseline, at full length

[130](130-against-the-baseline.md) timed 4 s of the standard mix. Here `0498f47` and `2eb7c98` ran all 30 s alternately, on an
idle 32-vCPU AMD EPYC VM with Linux 6.18 and 220 cached Go images of 2 MiB. Each commit used its own generator, test app and
workload file (the newer one limits each source to 512 requests in progress), so not all of the gain need be the platform's.

| Figure | Baseline | `2eb7c98` |
| --- | --- | --- |
| Refused wakes, of about 6,000 | 1,150 / 1,297 / 1,251 | 0 / 0 / 0 |
| Other failed requests | 175 / 124 / 432 | 0 / 0 / 0 |
| Broken streams | 38 / 0 / 9 | 0 / 0 / 0 |
| Cold p50, ms | 15.2 / 15.5 / 23.6 | 5.1 / 4.2 / 4.3 |
| Cold p99 | Infinite | 10.4 / 7.2 / 7.8 |
| Warm p50 | 4.5 / 4.5 / 7.8 | 1.5 / 1.3 / 1.4 |
| Warm p99 | 40 / 45 / 66 | 4.1 / 3.6 / 3.7 |
| Generator lag p99 | 11 / 13 / 17 | 1.2 / 1.0 / 1.0 |
| CPU per request, both hops, µs | 685 / 679 / 657 | 393 / 385 / 394 |
| Memory of both hops, MB | 179 / 181 / 182 | 333 / 348 / 336 |
| Steal, CPU-seconds | 3 / 3 / 6 | 9 / 2 / 2 |

The baseline refuses a fifth of the wakes with `no_capacity`, which the short runs did not show. The cause was not
investigated. Memory nearly doubled, as the collector's pacing predicts ([160](160-tail-latency.md)).

## The other targets

[198](198-single-machine-figures.md) lists every run; none was discarded. Each series of three runs, and the first three of a
longer one, used `2eb7c98`. The rest, the single runs and sustained wakes used `6594f93`. Four VMs of one type were used.

- The only run of the mix with every peer had 579 s of steal, 213 of them during Cirrus's turn. Its rows are not comparable
  with each other, and it is the one run in which HAProxy used less CPU. Peers with mTLS have no other figure in the mix.
- The hot service's 93 µs against nginx's 139, from one run on a shared machine, did not repeat. But two of four runs took
  64 and 66 µs instead of 53 and 55, which is at the target's limit. A second event loop ([161](161-loop-balancing.md)) is
  the likely cause; it was not checked.
- At 4,000 wakes/s for 20 s, the slowest requests waited 3.2 s, and about 4.4 s in a run with 53 s of steal. By division that is
  3,300 to 3,450 a second, where [156](156-mount-lock.md) derived 2,500 from a run of 1.9 s. Code, run length and perhaps
  the kernel differ, and their shares were not separated.

## Router scaling fell from 5.7 to 4.4 times

I first suspected steal or the kernel, but `53d7e21` ([173](173-router-scaling.md)) still gives its old ratio. HTTP/1.1,
alternately, with under 1 s of steal in each run:

| Figure | `53d7e21` | `6594f93` |
| --- | --- | --- |
| 1 core, thousand requests/s | 52 / 56 / 52 | 65 / 63 / 63 |
| Utilization of that core | 0.69 / 0.76 / 0.73 | 0.81 / 0.85 / 0.84 |
| 8 cores, thousand requests/s | 299 / 312 / 298 | 282 / 279 / 293 |
| Router µs per request on 8 cores | 20.0 / 20.0 / 20.9 | 22.0 / 22.7 / 21.4 |
| Ratio | 5.7 / 5.6 / 5.8 | 4.3 / 4.4 / 4.7 |

Most of the fall is a gain: the benchmark now keeps the single core busier. The rest is a loss of about 7% on 8 cores, which
was not bisected. CPU per request is 1.7 times as high on 8 cores as on one, so eight saturated cores would give about 4.8 times
one saturated core (extrapolated). The estimate of 6.4 in 173 does not hold once the single core's idle time is counted.
