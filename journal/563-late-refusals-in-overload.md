# 563: Refusals took up to 30 s in an overload

Entries 422 and 424 left this open. `TestPeakSharedCPUsCutNoStream/threefold`, with six hosts on two CPUs and 48 routers, showed it again on a busy machine. In one run, 11,873 of 99,000 requests were returned by their hosts over 11 s after their arrival. Most runs also had thousands of 429.

## Cause

A log in the router showed that every one of those requests had a lease, and that most had spent over 4 s on the host. They waited in the event loop's backlog, holding their slots.

The backlog returned one expired request in each turn of a service, and a round ends after 16 to 64 starts. So a flooded service's queue shrank only as fast as other services' requests started.

Wrong guesses: that the router sent request bytes too eagerly to a lagging host, and that a request with a longer deadline blocked the router's queue.

## Fix

A turn returns all of its service's expired requests. In one run, 262 requests were then returned after 11 s, the slowest refusal took 12.3 s, and none was a 429. That run failed because the load generator ran out of descriptors in its last 10 s.

The rest is open: a router cannot refuse a request with a lease, which may have been delivered.

Before the fix, the `tenfold` case, with twelve hosts on one CPU, gave 9 `host_lost` in 200,000 requests and cut no stream. The run on 2,016 hosts was not repeated.

## Test

`TestExpiredRequestsDoNotWaitForTheStartsOfOtherServices`; `TestRequestThatAHostReturnsAfterItsLeaseIsRefusedInTime` is expected to fail.

## Cost

None was measured.
