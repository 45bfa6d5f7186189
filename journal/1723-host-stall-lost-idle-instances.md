# 1723: A stall of the host lost idle instances

**Problem.** `TestRequestsRaceWithSuspension` failed once on a machine with a load above 300. It requires that one instance survives 60 requests that race with its suspension.

**Reproduction.** Sixty spinning processes on its two CPUs did not fail it (3 runs). Pausing the host process for 2.5 s every 2 s did, with services that had an idle timeout of 10 ms and a request every 8 to 128 ms. The test was right, and the product had two causes.

| Version | Requests | Lost instances in 12 pauses |
| --- | --- | --- |
| 298e2f1f, 8 services | 2,521 | 7 |
| A wake waits 10 s for the save, 8 and 16 services | 2,623; 5,343 | 3; 4 |
| Also counting no stall against the app, 16 services | 5,031 | 0 |

1. A wake waited 2 s for a save to abort or end, and then stopped the instance and booted. That was never faster than waiting, since the stop needs the save's end too. The wake now waits 10 s, and extends its timeout.
2. The app had 2 s of elapsed time to become idle. After a pause, that had passed without one busy sample. Each step now counts for at most 250 ms.

**Tests.** `TestWake/waits_for_a_save_that_cannot_be_aborted_soon`, `TestStallOfTheHostDoesNotMakeAnIdleAppBusy`.
