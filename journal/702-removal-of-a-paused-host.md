# 702: Removing a paused host doubled the cap

**Found by** the tester who reproduced the journal's open problems. With a cap of 4, 8 streams were open from 10 to 29 s after the pause.

**Cause.** A fenced host became `removed`, which frees its slots, 20 s before its survival deadline.

**Fix.** Both transitions to `removed` wait for the death delay. The operator's word replaces only the witnesses that do not answer.

**Test.** `TestRemovalOfSilentHostKeepsTheCap` in the simulator, also run with 200 new seeds from 7,000,000, beside 5,000 random schedules. `TestRemovalWaitsWhileWitnessesHearTheHost` had required the early removal, and now forbids it.

**Cost.** `cirrus node remove` of a host that has just failed takes about 38 s instead of 10.
