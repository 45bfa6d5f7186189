# 1747: A relative wait continues after a restore

## Problem

A tester's Perl and PHP loops, `while (1) { sleep 3600; run_job() }`, ran their jobs at every wake, and never after SIGSTOP and SIGCONT. Since [300](300-time-asleep.md) a restore failed every relative wait with `EINTR`, so that the app would compute its timeout again. [608](608-remaining-time-of-a-sleep.md) corrected the remainder, but both assumed that the app retries.

## What Linux does at a stop

| Call | After SIGCONT | Where the deadline is | After a restore, now |
| --- | --- | --- | --- |
| `select`, `pselect6`, `ppoll` | Repeated | The kernel writes the remaining time over the argument | Repeated with the time until the deadline |
| `nanosleep`, `clock_nanosleep` with a remainder | `restart_syscall` | The remainder | Continues until the deadline |
| The same without one, and `poll` without descriptors | `restart_syscall` | Only the restart block | Continues until the first save's time plus the whole duration |
| Relative `FUTEX_WAIT` | `restart_syscall` | Only the restart block | Returns 0, a spurious wake-up that futex(2) permits |
| `poll` with descriptors | `restart_syscall` | Only the restart block | `EINTR` (open) |
| `epoll_wait`, `sigtimedwait`, a socket's timeout | `EINTR` | | `EINTR` |

## How a sleep continues

| Option | Why not |
| --- | --- |
| Repeat the call unchanged | It starts again at each wake, so an hourly job of a service that wakes every ten minutes never runs |
| Overwrite the request, or point its register elsewhere | The app may reuse either: the request is constant, and a system call preserves registers |
| Prime the kernel's restart block, and resume in `restart_syscall` | `rt_sigreturn` discards the block |
| A trampoline that sleeps with the app's signal mask | A handler's frame would return into code that the next image lacks, and thread cancellation could not unwind through it |
| Wait in the restore program, in `rt_sigtimedwait` | Chosen. The others were rejected by reasoning, and not built |

The thread has all signals blocked, and dequeues those that the app has not blocked. It drops an ignored one. It queues any other for itself again, and enters the app with `EINTR` and the remainder. The next checkpoint recognizes that wait, and decodes the app's registers and the deadline from the program's data. It changes nothing in the thread, so an aborted save costs nothing.

The stub got one instruction, which subtracts the time from a deadline. It replaces the timerfd of 608, which needed a free descriptor and rounded `select` up by as much as 1 s. The repetition of `select` on copies of its sets ([1740](1740-a-restore-delivers-the-close-first.md)) is deleted, since the real call now sees the events.

After an earlier stop, as by an aborted save, a thread is in `restart_syscall`, and only its arguments tell the call. They now identify `poll` and `futex` too. Before, even glibc's `sem_timedwait`, whose deadline is absolute, then got `EINTR`. `nanosleep(t, NULL)` has the same first two arguments as a shared `FUTEX_WAIT` and as a `poll` of an empty array, so it keeps `EINTR` there. glibc sleeps with `clock_nanosleep`, which is unambiguous.

## Why `poll` stays open

No unprivileged interface that I found returns a restart block. `/proc/timer_list` needs root and names no thread. `se.exec_start` in `/proc/PID/sched` approximates when the thread blocked, but on a per-CPU clock that omits stolen time, so an estimate could be early. Intercepting each `poll` would add a round trip to the host to every iteration of an event loop.

So the deadline is known only to lie between the save and one whole timeout later. For a sleep, late is the safe side: POSIX allows it, and the caller cannot retry. For `poll` it would delay the timers of every event loop that handles `EINTR` and is exact today, and let it serve expired data. A `poll` after which the app does not retry is the rarer case.

A relative sleep on a CPU clock also keeps its `EINTR`.

Tests: `TestWaitsContinueAsAfterAPause`, `TestWaitsKeepTheirDeadlinesOverRepeatedSleeps`, `TestSignalsAffectARestoredSleepAsAfterAPause`, and the known bug `TestPollWithATimeoutContinuesAsAfterAPause`. The cost at a wake was not measured.
