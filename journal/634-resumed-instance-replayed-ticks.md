# 634: A resumed instance replayed the missed ticks of a timer

**Found by** a tester who reproduced the limits that the journal had recorded. A Java task that a request had scheduled ran 41 times in one second.

**Cause.** Four gaps. The trial's copy waited for a dropped DNS query and looked idle; most sleeps got no trial, and a failed trial counted as a pass; a sleep below 10 s has no trial; and the resume for SIGTERM replayed the ticks itself.

**Fix.** Isolated copies get a dummy address for every name. Every sleep of 10 s gets a trial, and one without a result stops the instance. That stop omits the sleep from the monotonic clocks.
A JVM's heap is searched for fixed-rate tasks at each suspension. Stopping `CLOCK_MONOTONIC` for every sleep was rejected, since it would delay every monotonic expiry.

In other runtimes, a timer that a request starts can still replay up to 10 s of ticks.

**Test.** `TestJVMIsNotSuspendedAfterARequestStartsAFixedRateTimer`, `TestNoTrialStartsLongAfterASuspension`, `TestSleepHazard`.

**Cost.** One trial in every sleep above 10 s, for which entry 434 measured 60 to 77 ms of CPU time, and a slower suspension of JVMs.
