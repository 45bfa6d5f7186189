# 990: A host that was killed together with `cirrus-pager` never exited

The `audit` tester killed a host's whole PID namespace, and saw this twice, also with 2161006. One thread stayed in `fuse_lookup` for 30 minutes,
until the tester aborted the connection. It kept the host's memory, sockets and data directory lock, so no new host could start.

## Cause

The host opened files on its own FUSE mounts: a snapshot's memory at each wake, and each artifact. Once the server has read a request,
`request_wait_answer` in `fs/fuse/dev.c` ignores SIGKILL. The waiting thread keeps the descriptor table, so `/dev/fuse` stays open, and only the
sentinel could abort the connection. [361](361-pager-failures.md) considered the sentinel's death for page stores, and missed the lookups.

## Fix

`Mount.OpenEntry` opens with `RESOLVE_CACHED`, which sends no lookup. If that fails, a short-lived stub with its own descriptor table opens the file and
passes the descriptor. The stub also sends the mount's only `FUSE_FLUSH`. For the pager it looks up the next 15 node IDs too.

An entry's invalidation waits unkillably for the directory's lock, which the stub's lookup holds. So it now takes a mutex first.

Test: `TestHostThatIsKilledWithItsSentinelDuringALookupExits`, in `pager` and in `artifactfs`. Both fail without the fix.
A pager that opened and closed four images in loops was also killed with its sentinel 200 times. It remained 13 times before the fix, and never after it.

## What stays open

A host thread can still wait for a page or file that the kernel has not cached. By reading the code, the cases are a store or an invalidation of a page
with a pending read, and an access to an app's memory or files by the guard, a checkpoint or Java's warm-up.
`TestHostThatIsKilledWithItsSentinelWhileItWaitsForAPageExits` forces the first. None was seen in a real host.

| Option, not built | Why not |
| --- | --- |
| Server threads with a private descriptor table | They read images through the shared one, and a blocked store holds the device itself |
| The kernel's request timeout | A stalled disk or a throttled app could abort the connection of all instances |
| A server process | It needs a protocol for keys and statistics, and its stores can block in the same way |

## Cost

Opening a wake's file, in two runs of 1,600 with a load average of about 170:

| | Median | 97th percentile | Mean |
| --- | --- | --- | --- |
| Before | 76 µs | 0.25 to 0.28 ms | 0.1 ms |
| After | 5 to 6 µs | 4.0 to 4.1 ms | 0.3 ms |

One in 16 opens starts the stub, as does an artifact's first use on a host. Whole wakes were not remeasured.
