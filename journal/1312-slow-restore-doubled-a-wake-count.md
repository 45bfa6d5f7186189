# 1312: A slow restore doubled a test's wake count

**Found by** the suite on two cores, during a stall of the machine. `TestLogsLeasesAndUsageNeverWakeAService` counted two wakes, although [1152](1152-one-request-woke-two-replicas.md) had left it one host.

**Cause.** The test was wrong. A host starts a second instance beside a restore that takes over 2 s.

**Fix.** The test's service uses boot mode, which has no such second start. Its assertions are unchanged.
