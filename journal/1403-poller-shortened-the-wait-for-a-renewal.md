# 1403: A poller shortened the wait for another thread's renewal

**Found by** the `signals` tester, in the fix of [635](635-first-request-overtook-a-timer.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Beside a poller with an initial delay, 3 of 3 later wakes served an expired token | Steps that did not end limited later waits for all work to 250 ms | Only an unanswered request shortens them, as before. It is judged before the wait for steps |
| With `time.sleep(1)` between steps, 22 of 24 wakes served one | The estimate of the app's clock preceded the scan, so the sleep seemed longer than 1 s | The estimate advances during the scan, and the limit has a margin of 100 ms |
| By the code, a step of 20 ms was missed if the thread was saved within 40 ms of its next run | The step looked like a poller's period | A wake awaits each thread's first such sleep if it lasts at most 50 ms |

**Rejected.** Ignoring a thread whose steps once did not end. A renewal that retries during an outage looks the same, and the next wake would overtake it.

**Open.** The tester also measured wakes of 852 ms for an idle queue consumer with a backoff of 0.8 s. Its system calls equal those of a renewal that waits on an event and then sleeps between its steps, so the wake keeps waiting.

**Under overload.** A task that polls `time.thread_time()` for 200 ms of CPU time makes about 15,000 calls that the host answers. At load averages of 400 to 700 that took about 14 s, and some such wakes ended with `wake_timeout`.

**Test.** `TestEndlessStepsShortenNoLaterWait`, `TestWakeWaitsForAShortStepOfAThreadThatWasSavedJustBeforeItsRun`, and the `one-second` cases of `TestFirstRequestFollowsTheWorkOfOverdueTimers`.

**Cost.** A poller that was saved during its initial delay makes every clone wait 3 s. One whose period is at most 50 ms delays a wake by one period and the idle samples after it.
