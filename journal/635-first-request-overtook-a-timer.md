# 635: The first request of a wake overtook an overdue timer

**Found by** a tester who reproduced the limits that the journal had recorded. An app that renews a token in the background served the expired one at every wake.

**Cause.** A restore released the request once no thread was runnable, or after 100 ms of CPU time. A thread that waits for a reply is not runnable, and nothing waited for an event loop's callbacks.

**Fix.** A wake waits up to 3 s for quiescence if its timer threads caused traffic or ran for long, or if a sleep trial saw the app start network or file I/O. Other apps do not wait.
The first version missed a client that half-closes, because the isolated peer then closed too.

**Open:** a task that sleeps between its steps. To the kernel it is a thread in a timed wait, like one that has finished its tick. Waiting for short timers would delay every app that polls.

**Test.** `TestFirstRequestFollowsTheWorkOfOverdueTimers`, whose `sleep` cases are expected to fail, and `TestPlainAppsDoNotWaitForTimers`.

**Cost.** Apps with such timers wait for that work at each wake, and at least 6 ms. One that sends data and expects no reply waits the full 3 s.
