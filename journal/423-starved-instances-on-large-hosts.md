# 423: Starved instances on hosts with many cores

## Problem

In the overload of [422](422-full-load.md), a service with about 2,900 requests/s stayed on three hosts for 15 s while its requests waited 7 to 10 s, and was refused only at the deadline.
Overload had been developed on one-core hosts.

A host's utilization by a service is its instances' runnable time divided by the host's CPUs. An instance that waits for a CPU counts as one core, and gets no sibling, since that
would only divide the same CPU time. So on a host that others fill, a service never shows more than 1/CPUs. On 8 cores the overload flag needs seven times the load that the hosts admit.
From 11 cores on, the hosts count as idle and the spread does not grow.

## Options

| Option | Verdict |
| --- | --- |
| Report the machine's utilization | Not built: a busy neighbor would spread every service that lacks nothing |
| Give a starved instance siblings until they cover the CPUs | Not built: restores during an overload, and more CPU weight against the neighbors |
| Count every starved instance as its whole host | Not built: one stall in a burst of wakes would spread a light service |
| **The same, only within 1 s of a request that its pool returned** | Chosen. It changes nothing on one core |

## Results

**Simulated:** six hosts whose other work leaves an instance a fifth of a core, at three times that capacity for 8 s.

| Cores | Goodput before, after | Served p99 before, after | Refusals after |
| --- | --- | --- | --- |
| 1 | 100%, 100% | 172, 172 ms | p99 103 ms, as before |
| 8 | 100%, 101% | 5,968, 173 ms | p99 103 ms; none before |
| 64 | 16%, 101% | 7,565, 173 ms | p99 103 ms; none before |

**Real machines did not confirm it.** The small cluster of 422 ran 4.5 times its requests and wakes for 20 s, with a restart of hosts and routers before each run:

| In this order | Requests, p50 / p99, ms | The busiest service |
| --- | --- | --- |
| Without the change | 3,712 / 9,300 | 5,589 / 9,976 |
| With it | 178 / 2,814 | 794 / 3,733 |
| Without | 58 / 1,010 | 75 / 870 |
| With | 76 / 1,354 | 114 / 746 |

After the first pair I took the change for proven. The second shows that the order, or the machines' speed, matters more than it does. No run had a failure or a refusal, so the
overload flag was not seen on real multi-core hosts. The large run was not repeated.
