# 1472: Unresponsive controllers delay the save of unreported usage (open)

**Found by** the `replicas` tester. Three controllers were paused just after a report, and the host was killed 20 s later. `cirrus usage` counted 0 of 97 requests, although a crash should lose only 10 s. With killed controllers, it counted all 97.

**Cause.** `Meter.Report` saves only after `send` has failed, which takes 4 s for each unresponsive controller.

**Open.** No fix was attempted. The meter could save once a report has been pending for 1 s.

**Test.** `TestUsageIsSavedWhileAReportIsPending`, marked as a known bug.
