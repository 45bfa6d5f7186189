# 609: A Go app that read CPU clocks crashed (partly open)

It was among the developers' known bugs. With 100 goroutines for each request, a clone reached its limit of 512 threads.

## Cause

The host answers each read. Go starts a thread for each call that waits, so the threads grow whenever the guard is slower than the runtime. The guard had a quarter of a core, and read `/proc/PID/status` for each call.

## Fix

The guard gets the instance's own CPU limit, and caches a caller's IDs for 50 ms. The budget alone was not enough: at load averages of 100 to 380, 11 of 12 runs of 100 requests still had failures. With the cache 0 of 12 had, with at most 178 threads. Not intercepting the thread clock was rejected, because it would run backward at a restore.

A stall of the host, or a CPU limit below one core, can still cause the crash.

Test: `TestBudgetFollowsTheCPULimitOfTheApp`, `TestCallerIDsAreReadOnceUntilTheyExpire`, and the known bug `TestGoAppThatReadsCPUTimeSurvivesAStallOfTheGuard`.

## Cost

An instance's guarded calls can use one host core outside its quota, instead of a quarter.
