# 510: An HTTP/2 request got 429 before its queue timeout

The `history` tester recorded 17 such refusals in 70 s without a fault.

## Cause

Every stream that waited for a connection's first one shared its refusal, however young.

## Fix

A 429 after a wait in the queue is not shared, and another refusal only with streams that arrived within 100 ms. The next stream asks the host with its own age. The router's shortcut for a saturated service skips it too, or the third stream would still have been refused early.

## Test

`TestEachHTTP2SiblingGetsItsOwnQueueTimeout`

## Cost

One round trip to the host for each such stream.
