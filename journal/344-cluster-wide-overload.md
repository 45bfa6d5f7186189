# 344: Cluster-wide overload

[342](342-load-control-on-real-machines.md) measured 50%, 77% and 82% goodput for forty services, with timeouts of 1, 5 and 60 s. The target of 85% is still missed.

## Simulated

Seven services, 1 s timeouts, four seeds. Each row includes those above it.

| Change | Cores of the worst-served of mixed apps | Goodput of 70 ms apps |
| --- | --- | --- |
| [343](343-background-threads.md) | 0.11-0.47 | 80-87% |
| A returned request lowers the CPU weight, in place of the overload flag | 0.56-0.73 | 82-94% |
| A spread's new instance starts with a limit of 2, not 8 | 0.55-0.72 | 96-98% |
| The flag's mean wait decays in 0.5 s, not 1 s | 0.54-0.73 | 96-98% |

The last row reduced the runs with refusals above p99 200 ms from 7 to 3 of 20; the test's seed is not one of them. Setting the flag while hosts are still joining gained nothing.

A service that has only waited for a CPU must keep its weight. Requiring 500 ms of returns delayed the flag (refusals at p99 399 ms).
Requiring a quarter of a core from each instance gave a pool unequal weights: a step's p99 was 313-548 ms over ten seeds, against 283-391. Deciding it for the pool gives 285-397.

## 120 one-core hosts

The method is that of 342, on other machines, with a capacity of 1,564 requests/s. Each figure is one run, without its first 2 s.

| Version | 1 s | 5 s | 60 s |
| --- | --- | --- | --- |
| The table above | 55%, 60% | 80% | |
| **Tolerated latency scaled by the instance's CPU share** (main, before the last weight rule and the fix below) | 71% | 77% | |
| That, and no growth of the limit for one mean latency after a busy sample | 74% | | 80% |
| That, and one spread per CPU in place of two | 80% | 87% | 85% |
| The second row, one spread per CPU, and a first limit of 2 for every instance | 80% | 81% | |

The last three were temporary builds. The longer pause gains no more than two equal runs differ. With one spread per CPU, one overloaded service on one-core hosts
would keep every other from spreading. A first limit of 2 would delay a page's parallel requests after each wake.

Neighbors' warm p99 in the second row was 1.8 and 3.6 times its earlier value (61 and 102 ms), with no refusal. In the first row's version, one overloaded service had 90% goodput
with 1 s timeouts, and the step to 10,000 requests/s had p99 815 ms in its first second, against 621 in 342.

What remains: some hosts with three to five overloaded instances answered 0 to 5 requests/s, against about 11, and groups of 4 to 6 requests still enter a busy instance.

## An instance that returned everything

In the last row, one neighbor got `no_capacity` for 10 s after the overload had ended; its home had an idle instance. Only a sample clears abandoned requests, and an instance without leases
was sampled only after eight requests. A gate test reproduces that with two aborts. An instance at its limit is now always sampled, and five later runs refused no neighbor.
