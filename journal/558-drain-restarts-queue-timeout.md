# 558: A drain restarted the queue timeout

## How it showed

The `history` tester drained a home while a request had waited 13 of 15 s. It got `unavailable` after 25 s instead of 429 after 15 s.

## Cause

The next host counted from its own `ACQUIRE`, so the router's deadline came first.

## Fix

The timeout counts from the arrival at the router. Each queued request has its own timer, because a returned request stands behind younger ones, and only the queue's head was checked.

## Test

`TestQueueTimeoutCountsFromTheArrivalAtTheRouter`.

## Cost

One timer for each request that waits under a queue timeout.
