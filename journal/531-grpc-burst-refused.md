# 531: A waking service refused gRPC calls below its cap

The `stacks` tester sent 950 calls of 5 bytes, and 68 got `queue_full`. Entry 513 had caused this.

## Cause

A request without `Content-Length` reserved 148 KiB of the request buffer, and kept it after its body had ended.

## Fix

The reservation shrinks to the request's size at the end of its body, also for a stream that waits for its connection's pin.

## Test

`TestCompleteRequestsOfUnknownLengthReserveOnlyTheirSize`

## Cost

None.
