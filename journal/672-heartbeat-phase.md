# 672: A pause of 5 s could close kept connections

Found by the `core` tester. A host that paused for 5.7 s lost its kept connections; the documented limit is 6 s.

## Cause

The 6 s timer was renewed once a second, so it expired 5 to 6 s into a pause.

## Fix

The timer includes the interval.

Test: `TestHeartbeatCoversAPauseThatBeginsBeforeARenewal`.

## Cost

A paused host keeps its suspended instances' locks for up to 1 s longer.
