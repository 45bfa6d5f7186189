# 697: An app with a 1 ms timer took 3 s for each wake

**Found by** the `procedures` tester, as a regression of [1153](1153-sample-missed-a-handover.md).

**Cause.** Such an app blocks between any two samples, so the first request waited for 20 consecutive idle ones. Each tick that a sample saw restarted the count.

**Fix.** At most four further idle samples follow the first three, and a busy sample does not restart that count.

**Test.** `TestIdleSamplesNeedProofUpToABound`. At a load average of 542, the tester's 12 wakes took 52 to 250 ms.

**Cost.** Work that five samples miss, each after two others, releases the first request. That took 20 misses.
