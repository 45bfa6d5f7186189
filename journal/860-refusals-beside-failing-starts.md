# 860: 429 beside failing starts (partly open)

The `replay` tester opened one stream at a cap of 4, and made further boots fail after 2 s. Five of eight requests got 429, although only the stream was ever in an instance. Release `2161006` does the same.

## Cause

Since [820](820-excess-requests-waited-behind-a-backlog.md), requests that have waited 1 s behind a delivered one count as delivered. That also applied while the revision's starts failed.

## Fix

They do not count while the revision's latest start has failed.

## Open

Before its first failure, a slow start looks like the slow restores of entry 820, which need a prompt 429. The tester's scenario is in that interval. It is in the [known issues](../docs/known-issues.md).

## Test

`TestBacklogBehindFailingStartsDoesNotCountAsDelivered` covers both parts.

## Cost

While starts fail, requests above the cap can wait for their timeout instead of getting a prompt 429. That was not measured.
