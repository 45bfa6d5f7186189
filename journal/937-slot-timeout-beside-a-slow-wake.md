# 937: Requests above the cap got `unavailable` beside a slow wake

Found by the `audit` tester: 40 requests at a cap of 4, on three hosts, with an after-restore hook of 12 s. One to four got `unavailable` without a fault.

## Cause

One part was [935](935-router-refused-before-the-host-named-the-cause.md); with that fix, 1 of 4 runs still failed. A request that waited for a slot on another replica timed out with `unavailable`, since that host did not know of the restore on the home.

## Fix

While undelivered requests fill the cap and the home's own wait for a restore, its grants say so. The holder's rejection is then `wake_timeout`, with the same timing and retry. Older hosts ignore the field. All of 12 runs then passed.

A restore that runs only on another holder is not reported.

## Test

`TestHolderReportsWakeTimeoutWhileTheSlotsAwaitARestoreOnTheHome`

## Cost

One flag in each stored grant.
