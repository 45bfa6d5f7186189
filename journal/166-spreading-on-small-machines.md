# Spreading on one-core machines

## A late start

A spread began at 3,000 requests/s per host or at 85% CPU, waited for 6,000 requests, and then doubled every 500 ms. A one-core
machine is saturated at a sixth of that rate.

| Option | Result |
| --- | --- |
| Hosts = demand / the home's measured throughput | Rejected on paper. A flooded home completes almost nothing at first, so this always selects the maximum |
| No burst rule | Breaks the instance bound for 5,000 requests in 100 ms |
| **200 requests/s per CPU, measured over 20 ms** | One step. The feedback of `054-shedding-by-cpu.md` remains for costlier apps |

The first value was 300; it was lowered because real one-core machines were 45 to 85% busy before the hot service arrived. The burst rule now counts from the wake, so a running
service spreads at once, and so does one whose cap is too large for 6,000 requests to fill. New holders download from a random replica other than the home.

`TestPeakSuddenLoad`: 3,600 requests/s on 12 one-core hosts. The new rows include `167-throttling.md`; the two were not measured apart. Nothing was refused in any run.

| Version | Last host's first answer | p99, first second | Second second |
| --- | --- | --- | --- |
| `c9328de` | 4.7 s | 18.7 s | 18.4 s |
| `c9328de` | 6.0 s (7 hosts) | 25.5 s | 24.9 s |
| 300 per CPU | 1.6 s (eleventh: 0.62 s) | 779 ms | 194 ms |
| 200 per CPU and the fixes below | 0.55, 0.52, 0.72 s | 643, 765, 705 ms | 42, 60, 139 ms |

At 5,000 requests/s, near the hosts' capacity, p99 was 2.0, 1.7, 1.1 and 0.35 s in the first four seconds (300 per CPU): a backlog drains only with spare capacity.

## A spread that starves its home

On 20 real one-core machines, 0.6% of the requests got `host_lost` at a partition. The first guess was optimistic sends. But many had started up to 1.6 s
before the last of them. For 10 s the hottest service had been answering in batches on all its holders, 1 to 2 s apart: they were waiting for slots from a slow home.
The causes were inferred from the code, and the first three reproduced in the simulator.

| Cause | Fix |
| --- | --- |
| A busy holder reported every 8 requests | Hosts of a spread only answer polls |
| An account with open requests was polled again after 50, 150 and 350 ms | Not in a spread. Both together: 35 messages per second and holder, now 5.7 |
| A stalled home took its holders for silent and dropped them (10 hosts became 2) | Silent hosts stay announced, with their reserves, until they are suspect |
| Reserves used all spare slots, and ignored those of failed hosts. Any change began a recall, which set every reserve to zero | Half stay free, a first recall halves reserves, and a dropped host's reserve decays |
| A busy host was evicted even without a successor | It stays until there is one |

A first script, with a constant message delay, passed on the old code. The home must stall.
