# 935: A request behind failing restores got `unavailable`

Found in histories of graceful host restarts, in which 4 of 257,000 requests got `unavailable` at their deadline. All were for a service with a cap of 1 whose restores failed half of the time.

## Cause

A request that waits on its host for a slot has no `LEASED`. The router refused it at the deadline, just before the host's `wake_timeout` arrived. This was inferred from the code; the histories do not show the router's state.

## Fix

If the request is held, its host answers and the router knows no cause itself, the host gets the same 250 ms as for a request with a lease.

## Test

`TestHostOfAHeldRequestWithoutALeaseCanNameTheCause`. One more history of 181,000 requests had no `unavailable`, on a less loaded machine.

## Cost

Such a refusal can come 250 ms later.
