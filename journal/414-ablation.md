# 414: What each load control rule gains

Each of 33 rules was removed by itself. All figures are **simulated**, with one seed, on one-core hosts. With every rule, the worst goodput of one service is 94%,
and the first-second p99 of steps to 2,500, 5,000 and 10,000 requests/s is 205, 335 and 453 ms.

| Rule removed | Effect |
| --- | --- |
| Refill of three times the answers | Goodput 67% |
| Replicas after one sample | Steps 298, 423, 483 ms |
| Faster first samples | Steps 205, 390, 542 ms |
| The host process's 100 µs per request; rounds after 256 requests | Last step 601; 585 ms |
| A spread's instance starts as busy | Steps 256, 413, 451 ms |
| Low weight without the flag | Neighbor's p99 39 → 44 ms |
| Returned attempts count as backlog; lossy zones; abandoned requests; no growth after a busy sample; at most one busy instance per CPU; growth by request rate; both wake queue rules; both rules of [412](412-long-polls-beside-a-background-thread.md) | A goodput or latency test fails |
| Idle hosts; growth factor; no flag while hosts join | Only its unit test fails |
| A costly instance stays busy | None. **On real hosts, removed with the last row: served p50 202 → 398 ms, and cluster goodput about 7 points lower.** Restored in a simpler form |
| CPU share in the tolerated latency; `LimitInstances` | None. Kept for their gains on real processes ([344](344-cluster-wide-overload.md), [322](322-sizing.md)) |
| The window's pause; pacing of selections; a holder's own flag; balancing among instances; two rules for a burst to an idle instance | None. Kept: these scenarios have no host CPU limit, store load, failed home in an overload, second core or idle instance |
| **Deleted:** a second bound on `need`; a return counts as latency; low weight by the flag (added in [413](413-cluster-goodput.md)) | None, also on real hosts |

The simulator shows 99 to 100% cluster goodput with nearly any rule removed, so it cannot justify a deletion alone. It has no stolen time and schedules ideally.

Ten constants are now derived from others. The fixes of [410](410-stalls-are-no-overload.md) to 412 added more lines than this removed, so the aims of less code and 30 constants are still missed.
