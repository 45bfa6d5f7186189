# 1150: A preempted thread looked idle

**Found by** repeated runs of the suite at load averages of 200 to 400. `TestFirstRequestFollowsTheWorkOfOverdueTimers` once served the expired token
of a Node app whose timer reads a file. `TestTimeAsleep` once cloned a Node app that replays its missed ticks.

**Probable cause.** The wait for quiescence and the sleep trial took every thread in state `S` for idle. A thread also has that state when it was preempted
on its way to sleep, which only the restore knew (journal 373). The sleep trial also ignored calls that wait for the guard.
Neither is proven to have caused the two failures. A wait for a FUSE lookup was a wrong guess: a test with a slow lookup passed without a change.

**Fix.** Both use `Sandbox.HasWorkingThread`, which reads each thread's `wchan` and asks the guard.

**Test.** `TestSleepTrialWaitsForAStalledGuard`. No test forces the preemption.

**Cost.** One more read in `/proc` for each thread and sample.
