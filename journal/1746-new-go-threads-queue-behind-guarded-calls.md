# 1746: New threads of Go queue behind the guarded calls

## Problem

Go's runtime starts a thread for each goroutine that waits in a system call. While the guard stalled, goroutines that read CPU time drove a restored app to its limit of 512 tasks, and it exited ([609](609-go-cpu-clock-crash.md)). Every way to answer those calls elsewhere had a worse defect ([1743](1743-booted-instances-get-a-smaller-filter.md)).

## Decision

The wait is harmless, and only the runtime's reaction to it is not. So the filter of an image with a Go program also reports the creation of a thread, which the guard just lets continue. The kernel delivers notifications in order. During a stall, the runtime's monitor therefore blocks in its first `clone`, and starts no more. Behind a slow guard, a new thread starts only after the earlier calls have been answered, which frees their threads for reuse.

| Load | Without | With |
| --- | --- | --- |
| 2,000 goroutines during a pause of 5 s: pure Go, cgo, and a quarter of a core | 3 of 3 apps failed | 0 of 6 |
| 200 requests, 50 at a time, each with 100 goroutines that read 20 times; 2 cores | At most 31 threads, 14.2 s | 12 threads, 10.8 s |
| The same with half a core | 12 threads, 18.1 s | 7 threads, 20.5 s |

The last two rows are single runs against `298e2f1f`, at load averages of 50 to 70 on 32 cores, so their times say little. Outside Cirrus that load took 0.5 s: the reads are still slow.

A checkpoint recognizes Go by a thread on the scheduler's stack, as it already did for timers. Intercepting the threads of every app would have charged each request of a thread-per-request server.

## Cost

With cgo, the C library calls `clone3`, whose flags are in memory, so the filter reports every `clone3` of such an instance. A signal could interrupt that wait, but Go blocks all signals while it creates a thread or a process, as current C libraries do in `pthread_create` and `posix_spawn`. A Go program that a restored app of another language starts has no such protection.

Test: `TestGoAppThatReadsCPUTimeSurvivesAStallOfTheGuard`.
