# 1213: Starts that waited for a predecessor blocked other wakes

**Found by** the `successors` tester. After an update of 24 suspended services with slow shutdowns on a host with eight wake slots, an unrelated wake took 5.3 s instead of 18 ms.

**Cause.** The CPU sampler treated the wait for a predecessor as a wait for a sandbox. It reported no sample, so the start kept its slot.

**Fix.** It reports no CPU use until the restore begins, as during a download. The script then passed.

**Test.** `TestStartThatWaitsForAPredecessorReportsNoCPUUse`.

**Cost.** Waits that end together can start more restores at once than there are slots, as downloads can.
