# 974: Puma killed a worker at the wake

**Found by** the `frameworks` tester. Puma 5.6.5 with two workers slept for longer than its `worker_timeout`. In 40 wakes it killed 36 workers, and 4 requests got 502.

**Cause.** Puma compares check-ins with the wall clock, so the sleep trial lost a process. The trial was then repeated with only the monotonic clocks ahead, which is meant for the file times of gunicorn 20. That excused every supervisor that reads the wall clock.

**Fix.** The repetition counts only if the app has an empty, unlinked file open, as gunicorn has for each worker. Eight Puma services then answered all 64 wakes and killed no worker.

That still excused a supervisor whose app had such a file for another purpose. The file must now also lack its owner's read and write permission, since gunicorn's heartbeat sets the mode to 0 or 1. A restore used to add both permissions to every unlinked file, and now removes them again from such a file unless it is mapped.

**Failed attempt.** Requiring a heartbeat during the trial made gunicorn with uvicorn's worker boot at each wake. The sync and threaded workers passed.

**Test.** `TestUnrelatedUnlinkedFileExcusesNoLostWorker`, `TestSupervisorThatKillsByTheWallClockIsNotRestored`, and `TestDistributionsGunicornSurvivesTheTrial` for the exception.

**Cost.** Puma with workers boots at each wake. So does a supervisor that reads the times of a named or readable file. One that reads the wall clock is still excused if gunicorn runs in the same instance.
