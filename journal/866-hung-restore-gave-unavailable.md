# 866: A request that waited for a hung restore got `unavailable`

`TestFailingRestoresAreRefusedWithBackoff/hang` failed once in a full CI run on a busy machine.

## Cause

Since [526](526-held-request-fails-over.md), the router refuses a held request itself, always with `unavailable`, in two cases:

- The host is silent at the deadline, for which 100 ms are enough. Six copies of the test and 30 busy loops on two cores reproduced this twice, and all 53 such refusals were of this kind. The guarantees count a stalled host as a fault and allow the code, so the test was wrong.
- The host answers, but has not rejected the request 250 ms after the deadline, because its own deadline is later by the transit time of `ACQUIRE`. That is no fault, so the code was wrong. This case was found by reading.

The CI log does not show which case occurred.

## Fix

In the second case, a request whose host has reported a restore gets `wake_timeout`.

## Test

`TestSentRequestEndsAtItsDeadline` expects `wake_timeout` for the second case. The scenario accepts `unavailable` only after a router has counted a silence, and its backoff check still needs ten `restore_failed` in a row.

## Cost

None.
