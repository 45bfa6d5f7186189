# 608: Time asleep did not count for `sleep`

Found by the `reports` tester. A shell loop that refreshed a token every 8 s served one of 23 s.

## Cause

The wait returned `EINTR`, and the program continued with the remaining time that the kernel had written at the checkpoint.

## Fix

The checkpoint saves that value as a deadline, for `nanosleep`, `clock_nanosleep`, `select`, `pselect6` and `ppoll`. The restore writes the time until then.

Test: `TestRemainingTimeOfAWaitCountsTheTimeAsleep`.

## Cost

Four system calls for each waiting thread in a restore. `select` can end up to 1 s late.
