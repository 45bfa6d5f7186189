# 1840: Who counts a request, and where the counts live

## Problem

A canary answered 500 to 51 of 100 requests, and `status`, `logs`, `usage` and the console showed nothing. The router's
access log had the data, but only operators can read it. The limits for a remedy were 200,000 services, 60,000
requests/s, 3% of a warm request's CPU, no write in a wake, no memory for a dormant service, and at most 10 s lost in a crash.

## Who counts

Only a router knows a request's final result: a host's rejection may be retried elsewhere, and a dead host reports nothing.
Only a host knows which service a name is, and its instances and wakes. The costs in this table are estimates.

| Option | Cost or fault |
| --- | --- |
| Routers count everything and send it to the service's hosts | With 100 routers and 2,000 hosts, a router's 3,000 requests in 5 s belong to about 1,000 hosts. That is a call for every three requests, far above 3% |
| Routers store it, and a read asks them all | Hundreds of calls for each read. Routers have no durable data, and cannot tell a service from a random name or from a deleted service with its name |
| Hosts count everything | Misses `unavailable`, `queue_full` and `host_lost`, the refusals that matter most, and counts a retried rejection as one |
| Hosts count what they deliver, and routers report the rest | Chosen. A healthy cluster sends almost no report |

The first plan let routers report every request without a response. Clients cancel requests all the time, so that would
have brought the calls back. It would also have counted twice when a response crosses the cancellation, and lacked the
revision, since `LEASED` is deferred for up to 100 ms. So the host counts the cancellation of a delivered request.

Two overlaps remain. If a session fails while a response head is on its way, the host counts the response and the router
`host_lost`. And both count a cancellation that crosses the end of a wake. Closing either needs an acknowledgement for each request.

### Reports

A report is not idempotent, and after a timeout nobody knows whether it was counted. A repetition to another replica
could double it, and one to the same host would lose the refusals of exactly the outage that caused them. So a router
first sends an empty report, which finds a dead host at no loss. If the real one then fails, it becomes a gap, of which
the reader is warned. Without any replica, the router keeps counts for 15 minutes.

A router holds at most 20,000 names and 20,000 lines for each interval, and as many for unreachable hosts.
`service_not_found` is not recorded, and hosts discard unknown names. A report can arrive after its name has passed to
another project, so a host discards one that is older than the service's oldest retained revision. That costs 8 bytes
for each revision in the host's catalog.

## Where

| Option | Cost or fault |
| --- | --- |
| The controllers' store | 6,000 awake services × 2,160 rows of about 500 bytes are 6 GB of its 8 GiB (estimate) |
| One bbolt file on each host | Simplest to write, and rejected without a build. It reads through `mmap`, so a stalled disk blocks a thread that the garbage collector waits for, and a corrupt page can end the process |
| Copies on all replicas | Three times the writes, and calls between hosts for each active service |
| Files for each service on the host that counted | Chosen. Logs already work that way, and a shard already remembers its former hosts, now for 30 days |

The price is that a removed host takes its part with it. The reader is told so, and also when a host has come back with
another disk, which the controllers record for 30 days. A hand-over during a drain is not built.

Counts only add, and latencies are histograms with 8 buckets for each doubling, so parts merge exactly. A percentile is
within 4.5%. A line has a checksum, so damage costs one line, and the next line's time bounds the gap.

Prometheus needs counters that survive a sleep: a series that starts at 1 on each wake hides that request from `rate()`.
So each file ends with running totals, and a scrape reads only that line. The label `host` keeps an unreachable host from looking like a reset.

## The cost of durability

The first version appended to both files of each active service every 5 s, and synced them. I had estimated 100 µs for
each service. `BenchmarkRequest` showed otherwise, with a third of the time in `fsync`. A write-ahead log for the whole
host now takes the 5 s writes, and each service's files get one a minute. A checkpoint ID in each file makes the replay idempotent.
The second column also has a faster encoding of log lines, which was 7% of the first one's profile.

CPU time for each request in µs, including writes and syncs; median and range of three runs on a machine with a load average near 100:

| Services × requests/s | Files only | With the log |
| --- | --- | --- |
| 3 × 10, an average host of the design | 14.3 (14.0–15.4) | 6.1 (5.1–6.4) |
| 100 × 1 | 46.9 (43.7–48.1) | 10.1 (9.6–10.6) |
| 100 × 10 | 11.8 (11.6–12.4) | 4.8 (4.5–5.0) |
| 1 × 10,000 | 0.85 (0.83–0.88) | 0.54 (0.54–0.56) |

## The cost in a running host

That benchmark has warm caches, and understated the cost of a busy service four times. CPU profiles of a host and a
router, of 60 s each, showed the rest: the time went to cache misses in maps, histograms and line buffers. A request now
appends two small events to a queue, which is counted and encoded once a second, and the head is parsed in one pass.
Both changes were measured together.

The figure is the share of samples in the recording code, of those of both processes. It omits the garbage collector's
background work. The load came from `cirrus-bench compare` with TLS, on 8 CPUs of a machine with a load average of 30 to 390.
A comparison of total CPU time with the previous release was useless there: runs of one version differed by 40%.

| Load | For each request, one run | In batches, three runs |
| --- | --- | --- |
| 1 service, 10,000 requests/s | 2.5% | 2.0% (2.0–2.1) |
| 100 services with Zipf popularity, 2,000 requests/s | 4.9% | 2.3% (2.2–2.6) |
| 3 services, 30 requests/s | 1.6% | 0.2%, one run with one such sample |

Single measurements of the store: a service that is busy in every minute has a file of up to 0.6 MB for one revision, and
reading its 30 days takes 12 ms. With 2,000 active services on a host, a flush takes 10 ms and a checkpoint 270 ms.
Reading the totals of 20,000 services, a tenth of them active, takes 140 ms. No cluster of 200,000 services was run.

## The request log

It is a second instance of the store of app logs, so it shares their bounds, following and merging. A host logs the
first 250 successes and, separately, the first 250 failures of a service in each 5 s. A share of all requests would
have thinned out the rare failures, and the first 100 requests of a test.

Filters run in the controller. That moves up to 1 MiB from each host, but works with hosts of the previous release, and
follows the redaction of secrets in paths. A filter on the host would have revealed a secret one character at a time.
At first the host's files had the unredacted path; [1843](1843-secrets-in-paths.md) changed that.
