# 1152: A test counted on one wake for one request

**Found by** repeated runs of the suite on a loaded machine. `TestLogsLeasesAndUsageNeverWakeAService` once counted two wakes, and two hosts logged an instance's exit.

**Cause.** The test was wrong. A router tries another replica when the home has been silent for 100 ms, so one request can wake both.

**Fix.** The test's cluster has one host. Its assertions are unchanged.
