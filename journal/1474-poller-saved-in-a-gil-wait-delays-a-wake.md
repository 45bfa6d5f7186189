# 1474: A poller that was saved in a wait for the GIL delays a wake

**Found by** the `workers` tester. With 8 or 20 Python threads that repeat `time.sleep(0.01)`, 3 of about 1,370 wakes took 3 s. On 68edffbb, none of about 745 did. It may be a regression of 10990641, but the counts are small.

**Probable cause.** `saveSleeps` records nothing for a futex wait, so `stepObserver` takes each later sleep of that thread for a step, until `overdueWorkTimeout`. The snapshots of the slow wakes were not inspected. If a clone's snapshot caught that state, every wake would wait; the tester did not see that.

**Fix.** A timed wait for a futex in the interpreter's initialized data is recorded like a running thread. The app's own locks are on the heap or a stack, so a renewal that waits on an `Event` is still awaited.

**Failed attempt.** My first version ran `saveSleeps` after `saveSignals`, which rewinds interrupted calls. Every thread then looked running, and six cases of `TestFirstRequestFollowsTheWorkOfOverdueTimers` failed.

**Left.** Before CPython 3.11 the GIL should be in `.bss`, which the mappings do not tell from the heap. Only 3.11 was tested. A poller that was saved in a wait for its own lock is the open case of [1403](1403-poller-shortened-the-wait-for-a-renewal.md): its calls equal those of a renewal, so only a further guess could narrow it.

**Test.** `TestWakeDoesNotWaitForAPollerSavedInAGILWait` holds the GIL during the checkpoint. The tester's 1,370 wakes were not repeated.

**Cost.** A task that was saved in a wait for the GIL is treated like one that was saved while it ran: a wake does not await its sleeps of over 50 ms.
