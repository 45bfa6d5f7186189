# 1213: Starts that wait for a predecessor block other wakes

**Found by** the `successors` tester. After an update of 24 suspended services with slow shutdowns on a host with eight wake slots, an unrelated wake took 5.3 s instead of 18 ms.

**Cause.** The CPU sampler treats the wait for a predecessor as a wait for a sandbox. It reports no sample, so the start keeps its slot.

**Failed attempt.** The sampler reported no CPU use until the restore began, as during a download, which freed the slot. The script passed, but nothing took a slot again. The `handovers` tester updated 24 services on one CPU: all booted at once and timed out, and the first 200 took 40 s instead of 7. That is worse, so the change was undone.

**Fix.** The gate takes the slot when a start reports a delay. After its wait the start queues again, before the wakes that have not had a turn, and its restore timeout begins when it gets a slot. Both testers' scripts then passed.

**Tests.** `TestDelayedStartsReleaseTheirWakeSlotsAndQueueAgain`, `TestRestoreTimeoutBeginsAfterAStartDelay`, `TestStartsThatWaitForPredecessorsDelayNoOtherWake`.

**Cost.** On a busy host, such a start waits for a slot twice.

**Not tested.** Starts whose downloads end together do not queue again, and may exceed the limit.
