# 376: Where a Java wake goes

The real mix's Java app, warmed up, through the driver on four CPUs of a machine with a load average of 100 to 450. One image of 11 MB,
after a simulated sleep of 10 minutes. **Nothing below made it measurably faster.**

| Part | ms |
| --- | --- |
| Loading a learned working set of 11 MB from disk | 8-16 |
| The restore, with the image in memory | 6-8 |
| The hold | 5-7 |
| of which the VM thread | about 1 |
| of which the two last scans | 0.9 |
| The request | 3 |

The hold includes the pre-faulting of read pages, which the app's own threads do. All threads use about 13 ms of CPU time, of which the compilers
use 1, so no queued compilation or collection is repeated. The first two wakes after a sleep miss 100 to 200 pages, and later ones under 12.
An unwarmed clone's first request takes 31 ms of CPU time, and the compilers 22.

Medians of 31 wakes from memory, in ms. The first four rows alternated wake by wake; each JVM option had its own image and one run.

| Variant | Hold | Hold on two CPUs with two busy loops | Response |
| --- | --- | --- | --- |
| Each busy thread restarts the scan, as before | 6.9 | 9.2 | 17.0 |
| The scan waits and continues; ignores compiler threads; forces delayed dequeues | 6.6 | 9.8 | 18.8 |
| The same, but it awaits compiler threads | 6.6 | 8.1 | 19.4 |
| The same, but it does not force dequeues | 6.9 | 7.2 | 19.0 |
| No JVM option | 5.4 | | 14.8 |
| `ArchiveRelocationMode=0` | 7.3 | | 17.3 |
| `GuaranteedSafepointInterval=0` | 6.3 | | 17.1 |
| `-UsePerfData` | 7.0 | | 16.8 |
| `TieredStopAtLevel=1` | 6.7 | | 17.7 |

The commit "Hold the first request while a JVM starts a safepoint" has both optimizations, and the next one removes them. It ignores a compiler only while no
thread waits for a mutex. `ArchiveRelocationMode=0` shrinks the image from 11.1 to 7.3 MB, but it removes the archive's address randomization, and an older JVM would refuse
the option. Sending a request in the trial that records overdue timers did not remove the first wake's misses.
