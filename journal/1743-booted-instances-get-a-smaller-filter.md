# 1743: Booted instances get a smaller seccomp filter

## Problem

The guard's filter belonged to a slot, whose sandboxes boot or restore. So a booted app also waited for the host at each `mremap` and each read of CPU time, although the host only let the call continue. These calls could fail with `EINTR` ([619](619-guarded-calls-and-signals.md)), a stall made Go exceed its thread limit ([609](609-go-cpu-clock-crash.md)), and no setting avoided either.

## Decision

Each sandbox installs its own guard once its start method is known. A boot's filter omits `mremap`, the CPU clocks and the advice about `fork`. With `--suspend never`, 2,000 goroutines now read CPU time while the guard is paused. A parked sandbox holds one descriptor and one goroutine less.

The installation is on the path of a wake. It took 0.31 ms at the median of 1,185 sandboxes, 0.22 ms at the tenth percentile and 1.0 ms at the ninetieth, at load averages of 26 to 62 on 32 cores. The median sequential wake of the small test app took 3.5 ms in that run.

## Options for that cost, not built

- A filter cannot be removed or relaxed, and a process has only one listener. So a parked sandbox cannot start with one filter and change to the other.
- Parking sandboxes with a restore's filter, and forking another in the same slot for a boot, would move the cost to boots. It adds a state to the pool.
- A new slot for each boot would create and destroy a network namespace each time.

## Restored instances still wait for the host

| Option | Why not |
| --- | --- |
| No interception, as in CRIU | A prototype removed about 400 lines, and the three bugs with them. One interval of CPU time is then negative after each wake, on which prom-client throws ([301](301-cpu-time.md)) |
| A patch of the vDSO | Go's `ClockGettime` does not use it, nor do `getrusage` and `times` |
| `SECCOMP_RET_TRAP` and a handler in the process | It kills a thread that blocks SIGSYS, and a child keeps the filter after `execve` without the handler |
| A separate process that answers | It survives only a pause of the host's process, not a lack of CPU time. One listener serves all calls, so the conversions, the pause for a checkpoint and the crash detection would need a protocol |

Only the first was built. [1746](1746-new-go-threads-queue-behind-guarded-calls.md) bounds the threads of Go instead. A restored worker also still waits for a snapshot page while its host is paused. Loading all of a supervised app's memory at each wake would not end that, because the host serves its deployed files too.

Tests: `TestGoAppThatReadsCPUTimeSurvivesAStallOfTheGuard`, `TestBootedAppReadsCPUTimeAndMovesMemoryWithoutTheGuard`.

## A thread that waits for the guard is not idle

Once resumes became the default, a task that polled `time.thread_time()` gave the first request an expired token in 4 of 15 wakes, against 0 of 15 for clones. Such a thread sleeps in the kernel for most of its time. So the app was suspended in the middle of the task, and the save took the thread for one that waits for input, for which no wake waits. Both now count it as running: `TestAppThatWaitsForTheGuardIsBusy`, `TestFirstRequestWaitsForAThreadThatWasSavedInAGuardedCall`.
