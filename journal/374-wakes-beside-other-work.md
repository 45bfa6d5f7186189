# 374: Wakes beside other work

## Resident runtimes

| Option | Result |
| --- | --- |
| `mlock` | Not built: needs a privilege, and code that notices pressure in time |
| Whole files, named in each snapshot | Not built: Node is about 90 MB, of which a wake reads 5-13 |
| **Map the pages that woken instances have, and touch them every 10 s** | Chosen |

The kernel evicts unmapped pages first, and can still take these. After a reboot, the first wake of each runtime is cold. The gain
was not measured: on this shared machine, other processes keep the runtimes cached.

## Deploys

Beside four continuous restarts, 26% of the host's CPU was the search for generators, on up to 16 goroutines. Go's scheduler has no priorities, and a
niced thread that holds a P would stall the collector. Bulk loops now call `background.Yield`.

Express, a whole cluster on 4 cores that other work also loaded (load average 190 on 32), 150 wakes per figure. Ratios to the quiet phase before:

| Version | p50 | p99 |
| --- | --- | --- |
| Before | 1.8, 2.0, 2.3, 2.7 | 1.8, 2.0, 4.4, 1.3 |
| With `Yield` | 1.7, 1.4, 2.1, 2.5 | 3.3, 1.8, 2.9, 2.2 |

The median gains a little, and p99 is noise. The target of 1.5 is not shown. The sandboxes of builds still have the normal CPU weight; a lower one could
turn a busy host into boot timeouts. Artifacts got their `Yield` after this run.

## The rest of the path

Profiles of 400 wakes of the Go app, in ms of host CPU per cycle, first release against now: `runInstance` 0.55 and 0.73, event loops 0.53 and
0.55, slot recycling 0.33 and 0.65, of which 0.3 frees the pager's pages. Finding the server for SIGTERM adds 0.38, after the response. Nothing outside the pager
was worth removing. The whole cycle rose from 3.1 to 10.2 ms, but the first release woke from the page cache. TLS was not profiled.

## CPU clocks

`clock_gettime` needs no ptrace: the host can read another process's clock, and a thread's `schedstat`. Three alternating runs: 713, 716 and 181 us before;
56, 70 and 41 after. `getrusage` and `times` still use ptrace, because `/proc` splits user and system time only in ticks. Each guard now has a token bucket of
a quarter of a core. It counts thread CPU time, since elapsed time would throttle honest apps on a busy host. A call still blocks, so a Go app that makes
it from hundreds of goroutines still gets a thread for each.
