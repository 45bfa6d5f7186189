# 511: A request sent to an already silent host did not fail over

The `history` tester reproduced on real nodes what the policy's fixture had shown: `unavailable` after 10 s beside two healthy replicas.

## Cause

Only the start of a silence began the ticks that move requests away.

## Fix

Sending to a silent session schedules a tick. The simulator's entry point had its own copy of that line, which is gone.

## Test

`TestRequestSentToAnAlreadySilentHostFailsOver`

## Cost

None.
