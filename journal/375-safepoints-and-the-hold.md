# 375: A JVM that looks idle in the middle of a timer task

Java served an expired entry in 4 of 115 runs of `TestTimeAsleep`. [373](373-runtime-work-at-a-wake.md) blamed preempted threads. That was not the main cause.

To start a safepoint, HotSpot's VM thread polls the other threads, and after the first millisecond it sleeps 1 ms between polls. If a
thread is slow to stop, as on a busy CPU, every thread is then asleep for up to 1 ms, and two scans take 0.9 ms.

Wrong answers among wakes after 6 h. Each app had four concurrent wakes, on the same two CPUs of a machine with a load average of 300 to 500.
The second app, `Server safepoints`, requests safepoints while it copies large arrays.

| Version | `Server` | `Server safepoints` | Releases while the VM thread was in `nanosleep` |
| --- | --- | --- | --- |
| Before 373 | 2 of 290 | 10 of 167 | 11 |
| With the check for preempted threads | 3 of 222 | 7 of 172 | 10 |
| **That sleep counts as busy** | 0 of 1,495 | 0 of 876 | |

Go was right in 9,198 such wakes, and Python in 6,494. Counting every `nanosleep` was not built, because Go's sysmon and an app's `sleep` use it too.
So a timer task that itself sleeps, or waits for the network, still races with the first request.

## Other early releases, found by reading

None of them was seen in those runs.

| Defect | Now |
| --- | --- |
| A thread that waited 2 s for a CPU or the pager released the request | The timeout also needs 100 scans, and each scan needs progress. Without progress it is 30 s |
| The restore's pre-faulting counted against a thread's 100 ms of CPU time | The limit starts when the thread is first seen busy |
| Scans compared a sum, which omitted a thread that fell asleep between two reads | They compare each thread's count |

A thread that waits for the pager is in state `D`, each scan ends with a check of the guard, and a resume uses the same hold. Those needed no change.
