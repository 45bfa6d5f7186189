# 610: An app near its task limit was lost in its resume

Found by the `core` tester. `clone3` failed with `EAGAIN`, and the app got no SIGTERM.

## Cause

A restore adds temporary threads to fault in memory, and they count against the limit.

## Fix

A tree of 256 or more tasks gets none.

The first test passed without the fix, because the temporary threads of its one small process ended too early. It now has eight such processes.

Test: `TestAppAtItsTaskLimitResumes`.

## Cost

Such an app faults in more pages itself.
