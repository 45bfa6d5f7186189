# 1041: During an outage, the waits of an HTTP/2 connection's streams added up

The `history` tester killed a service's only host and sent 8 requests on a new connection, beside other clients.
The refusals took 10 to 77 s. 2161006 refuses all within 10 s.

## Cause

Streams without a pin enter the service's queue one at a time, each with the deadline of its own arrival. The queue was ordered by submission,
and only its first request's deadline is checked. So an expired stream waited behind younger requests, and its siblings waited for it.

## Fix

`Request.isOlderThan` orders the queue by arrival, and equal arrivals by submission.

Test: `TestLateSubmissionIsRefusedAtItsDeadlineDespiteYoungerRequests`.

## Cost

One more comparison in the queue's heap; not measured.
