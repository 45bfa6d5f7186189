# 224: Refusals beside a flood

## Experiment

A throw-away test confined three hosts to two CPUs of a shared machine. Four services that need almost no CPU got 150 to 200 requests/s each, with app delays of up to 4 s.
Neither `f1c3041` nor `f6da150` refused any of them under steady load, host pauses of 80 to 900 ms, or a burst of 3,000 slow requests to a fifth service.

Then three CPU-bound services got 2,500 requests/s for 12 s, of which the measured one had about half refused. Two versions ran at a time, on different CPUs.
The table counts refusals of the four light services, among about 11,000 requests during the flood and the 3 s after it.

| Version | Refused, in each run | Highest p99 of a light service, above its app's delay, in s |
| --- | --- | --- |
| `f1c3041` | 0, 0 | 3.2, 2.2 |
| `f6da150` | 441, 289, 441, 547 | 1.3, 0.7, 1.7, 1.8 |
| The same, but no service inherits the lasting overload of its hosts | 0, 128 | 0.7, 3.0 |
| The same, but it inherits it after a wait of 1 s, not 100 ms | 0, 73 | 0.6, 1.4 |

The first runs of the last two rows had no `f6da150` beside them, and their medians suggest a quieter machine.

## Cause

A host's backlog used to spare services with less than an equal share. Since [200](200-overload-with-many-routers.md) it spares the last 8 requests of each.
One rejection then lets `detectOverload` give a service the verdict of its neighbors, and each refusal extends that by 3 s.

## Decision

Neither variant alone removes the refusals. `8ecb837` combines the second with changes to the host, and keeps this experiment as `TestPeakFloodSparesLightServices`.
