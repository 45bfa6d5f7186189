# 1474: A poller that was saved in a wait for the GIL delays a wake (open)

**Found by** the `workers` tester. With 8 or 20 Python threads that repeat `time.sleep(0.01)`, 3 of about 1,370 wakes took 3 s. On 68edffbb, none of about 745 did. It may be a regression of 10990641, but the counts are small.

**Probable cause.** `saveSleeps` records nothing for a futex wait, so `stepObserver` takes each later sleep of that thread for a step, until `overdueWorkTimeout`. The snapshots of the slow wakes were not inspected. If a clone's snapshot caught that state, every wake would wait; the tester did not see that.

**Open.** No fix was attempted.

**Test.** `TestWakeDoesNotWaitForAPollerSavedInAGILWait`, marked as a known bug. It holds the GIL during the checkpoint, and shows that the poller's next sleep counts as a step.
