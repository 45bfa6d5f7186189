# 341: Overload by distinct wakes

## Problem

The gate ran 64 restores at once on any machine, a restore counted as over before the first request had used any CPU, and the queue's
only bound was the 10 s wake timeout. On a CPU-starved machine 27% of wakes succeeded.

## Design

Four wakes per CPU run at once. A wake lasts until the first response, and does not count while its samples ([340](340-sampling-an-instance.md)) show it asleep.
A new wake is refused on arrival while the queue's head has waited 500 ms, or 50 ms within a second of the last refusal. The router tries the other replicas once.

| Option | Result |
| --- | --- |
| Refuse what has waited 50 ms, as for a limited instance | Not built: it refuses most of a burst that the host would clear in a second |
| CoDel at the head of the queue | Not built: refusals come late, and it drops the rest of a burst after arrivals have stopped |
| A first threshold of 1 s | Not built: clients with 1 s timeouts would keep the head below it for ever |
| The machine's utilization in place of samples | Not built: one spinning app and four sleeping boots would block all wakes |
| A wake ends when its client leaves | **Simulated:** 81% of the peak rate with 80 ms wakes and 1 s timeouts, since the app works on. Above 90% when it keeps its slot |
| Redirect as for a lack of memory | Not built: the next host would have to download the snapshot |

With 100 ms in place of 50, a host that reopened also collected the other replicas' refusals. On 12 real hosts, served p50 and p99 were 1.4 and 3.4 s
against 1.1 and 2.5 s, at equal goodput. [342](342-load-control-on-real-machines.md) has the other results.

The cost: on one core, four boots that each need seconds of CPU delay or refuse every clone behind them.
