# 675: A pause of the host used up an app's shutdown timeout

Found by the `core` tester. A host paused for 11 s during a flush of 0.5 s, and killed the app as soon as it continued.

## Cause

The host relays the app's connections, so the app waited too, but the timer counted elapsed time.

## Fix

The timeout counts 20 ticks, and a pause consumes one.

Test: `TestPauseOfTheHostDoesNotUseUpTheShutdownTimeout`.

## Cost

An app that ignores SIGTERM lives longer by the length of the pause.
