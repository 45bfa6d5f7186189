# 635: The first request of a wake overtook an overdue timer

**Found by** a tester who reproduced the limits that the journal had recorded. An app that renews a token in the background served the expired one at every wake.

**Cause.** A restore released the request once no thread was runnable, or after 100 ms of CPU time. A thread that waits for a reply is not runnable, and nothing waited for an event loop's callbacks.

**Fix.** A wake waits up to 3 s for quiescence if its timer threads caused traffic or ran for long, or if a sleep trial saw the app start network or file I/O. Other apps do not wait.
The first version missed a client that half-closes, because the isolated peer then closed too.

**Sleeps between steps.** A thread that slept for 20 ms within its task still lost in 3 of 3 wakes. To the kernel it is in a timed wait, like one that has finished its tick, and waiting for every short timer would delay every app that polls.
The checkpoint now records how long each sleeping thread still had to sleep, which is a lower bound of a poller's period. After a wake, `stepObserver` waits for a sleep of less than half of that, or of a thread that was saved in another call, if it lasts at most 1 s. Earlier images lack the record, so `sandboxVersion` rose.

**Open:** longer sleeps; a thread that was saved less than two such sleeps before its next run; and the timers of event loops, Go and Java, whose system calls also serve unrelated timers.

**Test.** `TestFirstRequestFollowsTheWorkOfOverdueTimers`, whose `long-sleep` cases are expected to fail, `TestPlainAppsDoNotWaitForTimers`, `TestWakeDoesNotWaitForAThreadThatPolls` and those of [1403](1403-poller-shortened-the-wait-for-a-renewal.md).

**Cost.** Apps with such timers wait for that work at each wake, and at least 6 ms. One that sends data and expects no reply waits the full 3 s.
A wake of an app with timer threads reads one more procfs file for each thread. By the code, a thread whose sleeps vary, as when it aligns them to the clock, can delay a wake by up to 1 s.
