# 974: Puma killed a worker at the wake

**Found by** the `frameworks` tester. Puma 5.6.5 with two workers slept for longer than its `worker_timeout`. In 40 wakes it killed 36 workers, and 4 requests got 502.

**Cause.** Puma compares check-ins with the wall clock, so the sleep trial lost a process. The trial was then repeated with only the monotonic clocks ahead, which is meant for the file times of gunicorn 20. That excused every supervisor that reads the wall clock.

**Fix.** The repetition counts only if the app has an empty, unlinked file open, as gunicorn has for each worker. Eight Puma services then answered all 64 wakes and killed no worker.

**Test.** `TestSupervisorThatKillsByTheWallClockIsNotRestored`, and `TestDistributionsGunicornSurvivesTheTrial` for the exception.

**Cost.** Puma with workers boots at each wake. So does a supervisor that reads the times of a named file. One that reads the wall clock and has an empty, unlinked file for another purpose is still excused.
