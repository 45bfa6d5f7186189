# 1845: Metrics at the designed size, simulated

## Problem

Metrics must hold at 200,000 services on 2,000 hosts and 60,000 requests/s, and no figure covered that. These are benchmarks in one process,
on 8 CPUs of a Xeon with a load average of 20 to 35; no such cluster was run. Figures are the median and the range of three runs.

## A host

At that size an average host has 30 requests/s. `BenchmarkRequest` includes the writes and syncs, and now the redaction of two secrets. Its caches are warm,
which understated a busy service four times in [1840](1840-service-metrics.md).

| Services × requests/s | CPU time for each request, in µs |
| --- | --- |
| 3 × 10, an average host | 4.6 (4.6–6.1) |
| 100 × 1 | 9.3 (9.2–10.1) |
| 2,000 × 1 | 10.7 (8.5–11.3) |
| 1 × 10,000 | 0.50 (0.43–0.57) |

Extrapolated, 60,000 requests/s at the worst of these take 0.7 cores in the whole cluster. Reading the totals of 1,000 services from the page cache takes 9.5 ms (9.2–11.2).

## A controller

A request costs a controller nothing, so the question is the scrape. `BenchmarkScrape` has a real store with 200,000 services and 16,384 shards, and 2,000 simulated hosts
with their own listeners and certificates. They read no file, have no network delay, and share the CPUs. The response is not compressed.

| Active services of the project | Time in s | Response in MB | Allocated in MB |
| --- | --- | --- | --- |
| 2,500 | 0.32 (0.31–0.33) | 17 | 147 |
| 5,000 | 0.68 (0.64–0.71) | 33 | 248 |
| 10,000 | 1.31 (1.30–1.41) | 68 | 456 |

The first scrape of 5,000 services, which opens a TLS connection to each host, took 1.29 s (1.27–1.33), and no host missed the timeout of 3 s.

The cost is linear, but nothing bounded concurrent scrapes, so one read token of a large project could have exhausted a controller's memory.
A project now has at most four on each controller. Streaming the response would bound each one too, but Prometheus's format groups series by metric, which needs every host's answer first.
