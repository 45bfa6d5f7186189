# 1541: 429 below the cap after a replica's graceful stop (not reproduced)

**Found by** a tester, who saw four 429s below the cap just after SIGTERM to a replica under load.

**Attempts.** Closed-loop clients used 50 to 95% of caps from 2 to 64, through two routers and without a queue. Each host in turn got SIGTERM and restarted. No request got 429.

| Hosts | Requests | Stops | Responses |
| --- | --- | --- | --- |
| 4 | 100 ms each | 12 | 133,304 |
| 3 | 50 ms, and 2 s for 1%, with one per instance | 9 | 157,910 |
| 3 | The same, with the only controller paused for 3 s in each drain | 6 | 85,149 |
| 4 | CPU work and 50 ms | 12 | 54,144 |

**Unconfirmed guess.** `finishRound` counts the whole charge of a silent holder as demand once `hasFailed` holds. An active holder must be silent for 3 s, but a draining one only for `silenceTimeout`. A stall during a drain, or an exit with a charge long before the deregistration arrives, could so prove a false saturation. The paused controller was meant to cause the second case, and gave no 429.

Nothing was changed.
