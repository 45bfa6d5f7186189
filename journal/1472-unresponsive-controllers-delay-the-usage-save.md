# 1472: Unresponsive controllers delay the save of unreported usage

**Found by** the `replicas` tester. Three controllers were paused just after a report, and the host was killed 20 s later. `cirrus usage` counted 0 of 97 requests, although a crash should lose only 10 s. With killed controllers, it counted all 97.

**Cause.** `Meter.Report` saves only after `send` has failed, which takes 4 s for each unresponsive controller.

**Fix.** Once a report has been pending for 200 ms, and then every 5 s, the meter collects the usage of the running instances and saves it. One save would not suffice, since a report to three silent controllers outlasts the interval of 10 s. The saved reports keep their sequence numbers, so a controller counts each once.

**Result.** With three paused controllers and a host killed after 18 s, `cirrus usage` counted 2 of 99 requests before the fix, and 99 after it.

**Tests.** `TestUsageIsSavedWhileAReportIsPending`, `TestUsageDuringAPendingReportIsCountedOnce`.

**Cost.** A report that takes more than 200 ms causes a synchronous write and a deletion.
