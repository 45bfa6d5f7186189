# Against the baseline

`0498f47` ([003](003-baseline.md)) and `fc4ee48` alternated, three runs each, on an idle 32-vCPU AMD EPYC VM.
Each commit used its own generator and test app, and both changed in between, so not all of the gain in the mix
need be the platform's. Runs were short: 11 wakes of one cached image with no heap, 1.5 s of `light.json`, and 4 s
of `standard.json` (220 cached Go images) after 6 s of warm-up.

| Figure | Baseline | `fc4ee48` |
| --- | --- | --- |
| Wake p50, Go, ms | 4.8 / 4.6 / 4.9 | 4.0 / 4.1 / 4.0 |
| Node | 29.7 / 28.9 / 32.5 | 25.8 / 24.9 / 26.0 |
| Python | 7.9 / 8.3 / 7.7 | 5.4 / 5.4 / 5.2 |
| Light load, CPU per request, µs | 403 / 398 / 421 | 203 / 192 / 179 |
| Light load, p99, ms | 1.51 / 1.39 / 1.42 | 1.45 / 1.43 / 1.17 |
| Mix, cold p50, ms | 107 / 34 / 155 | 8.2 / 7.7 / 5.7 |
| Mix, cold p99 | 316 / 178 / 547 | 26 / 45 / 17 |
| Mix, warm p99 | 238 / 149 / 467 | 11 / 28 / 11 |
| Mix, generator lag p99 | 148 / 27 / 214 | 2.5 / 2.1 / 1.7 |
| Mix, CPU per request, µs | 560 / 604 / 580 | 543 / 501 / 468 |
| Seconds that vCPUs waited for physical CPUs | 19 / 5 / 16 | 53 / 39 / 3 (includes a peer's run) |

## Findings

- The tail under load fell tenfold and light-load CPU halved. Unloaded wakes gained only 13% to 32%.
- The engine's benchmark ([013](013-wake-roofline.md)) does not predict a default deploy. It has Node at 3 ms and Java
  at 5; through the router they take 26 and about 90 (Java on a shared machine). Its snapshots follow 50 warm-up
  requests and a default deploy sends none. That is the probable cause; it was not isolated.
- nginx's warm p99 was 9.2 ms in run 1 and 2.6 in run 3, while ours was 11 in both. Contention for physical CPUs
  can explain its tail, but not ours.
- On a shared machine, four runs of the mix had a cold p99 of 73, 643, 105 and 1,109 ms. nginx's warm p99 beside the second
  was 313 ms. The last refused 288 requests to busy services with `no_capacity`. That was not diagnosed.
- Against nginx and ReverseProxy with mTLS, the benchmark ran out of descriptors in the mix. HAProxy with mTLS was
  still exchanging first messages in a shortened `idle-streams.json`. None gave a figure.
- RSS growth per idle stream read -0.98 and 1.08 KB for Cirrus, so the documented figure is the live heap of [030](030-multiplexed-sessions.md).

Not measured: routing's share of a wake, an image that is not on the host, `sustained-wakes.json`, a burst through the
router from a full pool, and the whole 30 s mix on an idle machine.
