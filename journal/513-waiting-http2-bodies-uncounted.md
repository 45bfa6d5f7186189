# 513: Waiting HTTP/2 bodies were outside the request buffer

Suspected in a reading of the code, and confirmed by the test.

## Cause

A waiting stream reserved only its head, although its window lets 64 KiB of body arrive.

## Fix

Every HTTP/2 request without a lease also reserves its window, or its `Content-Length` if that is smaller.

## Test

`TestBufferCountsTheBodiesOfWaitingHTTP2Streams`

## Cost

A dispatched request of unknown length, such as a gRPC call, reserves 148 KiB instead of 68. So about 880 of them, not 1,900, fit a service's default share until their bodies end (entry 531).
