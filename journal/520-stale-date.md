# 520: A woken app sent the time of its snapshot as `Date`

The `reports` tester got a `Date` that was 16 to 19 s old from uvicorn.

## Cause

uvicorn renews the field on every tenth tick of a timer, and a restore runs only one overdue tick.

## Fix

The host replaces `Date` for requests that begin in an instance's first 5 s. Doing so in the router would have covered only requests that waited for the wake.

## Test

`TestDateOfAnAppIsReplacedOnlyJustAfterItsStart`

## Cost

An app's deliberate `Date` is replaced in that period too.
