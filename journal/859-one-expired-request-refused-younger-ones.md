# 859: One expired request made the router refuse younger ones

The `replay` tester paused a host for 4 s at a full cap, with a `queue_timeout` of 3 s. Twenty requests from the end of the pause got 429 after 0.3 s or less. Release `2161006` answers them.

## Cause

After a `concurrency_limit`, the router refused every unsent request that had arrived before the refused one was sent. Since `queue_timeout` counts from the arrival at the router, a host refuses an old request at once, which proves nothing about younger ones.

## Fix

A flag in the rejection says that a queue timeout has expired, and the router then refuses only older requests. The router does not know the service's setting, and a service without a queue timeout needs the earlier rule for prompt refusals. Routers of `2161006` ignore the flag.
All twenty requests got 200 after 2.2 s, in one run.

## Test

`TestExpiredQueueTimeoutRefusesNoYoungerRequest`, and `TestQueueTimeoutCountsFromTheArrivalAtTheRouter` for the flag.

## Cost

One more flag bit in a rejection, without a new protocol version. Younger requests at a full cap wait for their own queue timeout before a 429. Speed was not measured.
