# Between the engine's benchmark and the client

## Problem

The engine woke Go in 1.7 ms, and a client saw 4.0. Figures use the method and the loaded machine of
[150](150-default-warm-up.md). Two deploys of one build differed by up to 0.5 ms, so smaller differences need several deploys.

## Timeline

One typical wake from `perf record` of system calls, page faults and scheduler events. Tracing slows it, and the two
traces had different load, so compare the shares.

| Step, µs | Before | After |
| --- | --- | --- |
| Client connects; router accepts, parses and sends `ACQUIRE` | 800 | 750 |
| Host admits, opens files, creates the listener; the stub mounts `/app` | 1,950 | 1,350 |
| Files, fork of the root process, signal handlers, first thread | 950 | 400 |
| Mappings | 800 | 650 |
| Pre-faulting, remaining threads, barrier | 1,100 | 950 |
| The app, until its response is written | 1,300 | 450 |
| Host and router relay it | 650 | 450 |

The gap has three parts. Routing takes the first and last rows. The engine's benchmark has no admission and no mount.
And it starts each restore right after preparing the sandbox: with a pause of 100 ms it took 3.5 and 3.8 ms instead
of 2.8 and 3.0. A request to an awake Go app, with no proxy, took 1.4 ms after such a pause.

## Changes

**Writes before the app runs.** The app resumed while temporary threads pre-faulted. Its read faults mapped 16 pages each,
and copying a mapped page needs a TLB shootdown to every CPU that runs a thread. `do_wp_page` was 15 of 60 ms of CPU in a
Java wake, and 0.6 of 5.2 for Go (now 0.2 of 3.9). Writes now precede the barrier, on the app's own threads.

**The root process is forked in the pool.** It enters the time namespace with `setns`, forks init's other children with
`CLONE_PARENT`, and sends the reply itself. A wake neither forks nor wakes init. An idle sandbox has a third process.

These two were built and timed together. The trace puts the fork at 0.5 ms.

| Wake, ms | Go | Node | Python | Java, 1 warm-up request |
| --- | --- | --- | --- | --- |
| Before | 5.79 | 8.96 | 8.21 | 25.4 (another run) |
| Both changes | 4.82 | 8.25 | 6.96 | 9.1 (another run) |
| Pre-faulting on one thread | 4.89 | 9.61 | 9.11 | |
| On up to eight | 4.98 | 8.17 | 7.09 | 0.8 less (with the agent) |
| The leader creates three threads, not one | 5.20 | 7.91 | 7.45 | |

A thread now takes 200 faults, up to eight threads, so a small Go app uses one.

**A futex table of fixed size.** Exits of Node spent 0.5 ms in `mm_update_next_owner`, which scans all processes, because a
resize still held the address space. With `PR_FUTEX_HASH` it left the profile. Two deploys each: Go 4.84 and 4.97 against
5.52 and 5.06; Java 9.95 and 9.90 against 10.39 and 10.43; Python 7.50 and 7.42 against 7.22 and 7.31.

**Three recorded requests.** Four deploys each: Go 4.77 to 5.07 against 5.07 to 5.33; Python unchanged; Node 8.68 to 8.98
against 8.48 to 8.61. Kept, because a real first request differs from the recorded one more than the benchmark's does.

## What failed

| Attempt | Go | Node | Python | Java |
| --- | --- | --- | --- | --- |
| Reference | 5.4, 5.3 | 8.4, 8.5 | 7.5, 7.8 | 10.7, 10.2 |
| Write faults in anonymous memory while the leader maps files (`2df96b2`) | 5.0, 4.8 | 8.8, 8.7 | 8.1, 8.3 | 12.7, 12.1 |

Mapping and pre-faulting are in series and about equally long, so I expected to gain 0.5 to 0.9 ms. The loss was not profiled.
Go, on one thread, seemed to gain from real faults in place of `MADV_POPULATE_WRITE`, but with only that difference it
measured 5.5 and 5.1 against 5.4 and 5.0. Loads in place of `MADV_POPULATE_READ` changed nothing either. Without read
pre-faulting, Python lost 0.4 ms and Java 1.4.

## What remains

Go's restore is about 60 `mmap` calls, 100 copied pages and 90 read faults, each two to three times as slow as in the
loop of [013](013-wake-roofline.md). Node spends 1.6 to 1.9 ms of CPU in `filemap_map_pages`, and most of its read set is its executable.
Untried: storing small gaps to save mappings (an estimated 0.1 ms for Go), and creating the listener in the pool.
