# 1702. Start further boots in parallel

**Problem.** The gate doubled a service's instances once per restore, so that a burst of short requests drains before it starts instances that it does not need. That suits clones, which start in 20 ms.
With boots as the default, each doubling takes a whole boot. In a prototype, 1,000 streams to a dormant service had a p99 of 1.7 to 2.3 s, against 0.5 to 0.6 s with clones.

**Options.** After the first instance is ready, allow as many boots at once as there are ready instances, half of the CPUs, or all CPUs. Demand still bounds them.

One host on eight shared cores, at a machine load of 57 to 87; trust the ratios. A Node app computes for 0.5 s at boot. All requests arrive at once while it is suspended. The variants ran alternately.

| Boots at once | 1,000 streams, ten instances: p99 in s, four runs | 5,000 short requests: p99 in s, two runs | Their instances | Their refusals |
| --- | --- | --- | --- | --- |
| Ready instances | 3.83, 4.08, 4.07, 3.63 | 2.07, 2.57 | 4 | 0, 0 |
| Half of the CPUs | 4.08, 2.61, 2.78, 2.39 | 2.42, 2.30 | 5 | 0, 0 |
| All CPUs | 2.48, 2.40, 1.88, 2.46 | 1.73 for the rest, 2.44 | 9 | **4,573**, 0 |

No stream was refused. An earlier prototype with all CPUs refused 8 to 19% of the streams in two of eight runs with real apps.

**Choice.** Half of the CPUs. All CPUs are faster for streams, but only that variant refused requests. We did not trace those refusals.
Our guess is that the boots, each of which may use two CPUs, starve the ready instance, which the limiter then takes for an overload of the host.

The first start stays single, because it is usually a resume that a second instance would make stale, and because two boots could run one migration twice.
