# 930: A stall of 100 ms changed the code of a late wake

Found in a check of the tests that [866](866-hung-restore-gave-unavailable.md) to [868](868-wait-timeout-included-a-handshake.md) changed, by a helper that had not written them.

`TestFailingRestoresAreRefusedWithBackoff` had become weaker: after one silence of any session, it accepted `unavailable` for every later response, in both of its cases. The other five changed tests are as strict as before.

## Cause

A request that had waited 10 s for a restore got `unavailable`, "no host could admit the request", if its host happened to be silent at the deadline.

## Fix

It gets `wake_timeout` whenever its host has reported a restore. A limit on the silence was tried and dropped, since it only moves the race.

## Test

The scenario has its earlier assertion again. `TestSentRequestEndsAtItsDeadline` and `TestRequestThatWaitsWhenItsHostPausesIsRefusedAndNeverDelivered` now expect `wake_timeout` for such a request, and `TestQueuedRequestOfASilentHostIsNoWakeTimeout` keeps `unavailable` for others.

## Cost

A host that fails during a wake, with no replica to take over, shows as `wake_timeout`. Status and delivery are the same.
