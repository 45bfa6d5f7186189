# The load generator

## Problem

The targets are single milliseconds at p99, for a mix of cold and warm requests and streams, from many
machines, with every body checked. wrk and wrk2 have no streams, no per-request record and no body check.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| How to wait for the next arrival | `nanosleep` on a locked thread with 1 ns timer slack | `time.Sleep`: an idle Go process waits in `epoll_wait`, whose timeout has a resolution of 1 ms. Latency counts from the scheduled time, so that would be charged to the system |
| HTTP client | A raw connection, `http.ReadResponse` and an own pool | `http.Transport` repeats a request after a reused connection fails, which hides the errors and replays that the promises are about |
| Body check | Both sides derive the body from the request ID | A checksum header costs CPU in the app and cannot show that a response belongs to another request |
| Many machines | Each generates the whole seeded schedule and runs every Nth operation | A coordinator is one more thing that can lag |
| Merging | Each writes every record; the report sorts all latencies | Histograms are smaller, but the promise checker needs the records anyway (50 bytes each, compressed) |
| Failures | Infinite in both the cold and the warm series | A refusal does not say whether the service was dormant |

Each report has a row for the generator's own lag, so that a slow generator is visible.

## What went wrong

- The first `hot.json` asked for 50,000 requests/s with no bound on connections. Any stall made the
  open-loop generator open connections until it ran out of descriptors, for nginx as for Cirrus.
- A peer's app ran with 32 processors while an instance has a limit of 2, which made the comparison unfair.
- On separate machines, latency meant little until a control ran beside it: the same generator straight
  to a plain process on each machine. See `005-scale-runs.md`.
