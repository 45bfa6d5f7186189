# 546: An unrelated child's exit reset a complete response

## How it showed

The `clients` tester left a failed command unreaped, or ended a helper with status 0. The next close-delimited response was reset, however much later.

## Cause

Any zombie with a non-zero status, and any missing process of the snapshot, counted as a crash from the moment at which the host first looked.

## Fix

That of [544](544-worker-crash-looks-complete.md). Only exits during the request count, and only of processes that may hold its connection. A command that has merely inherited the socket beyond its standard streams does not count.

## Test

The cases `leave_zombie`, `run_failing_commands` and `stop_helpers` of `TestOnlyTheCrashOfItsWriterFailsACloseDelimitedBody`.

## Cost

A false reset remains possible on the safe side: a forked child that holds the socket gets SIGKILL, and the parent finishes the response before the host has read the byte count.
