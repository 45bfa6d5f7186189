# 934: Lost process events reset healthy responses, and hid a first worker's crash (partly open)

A lead of the `ledger` tester. A test that overflows the connector's socket showed both faults.

## Cause

After an overflow, the host assumed a crash in each app for which it had seen a second process. That included servers whose workers were all alive. It excluded an app whose first child was forked and killed among the lost events, so a truncated body looked complete.

## Fix

The host assumes a crash unless no process of the app has ever ended: it has recorded no exit, every known process lives, and none has an unknown child, has reaped one, or ignores SIGCHLD. `/proc` does not show `SA_NOCLDWAIT`, so an app with that flag is covered only from its first recorded exit.

## Open

An app whose workers have ended before still gets a reset for a close-delimited body to which it adds no byte after the overflow. The lost events may have held a crash, so that is the safe result.

## Test

`TestLostEventsCountOnlyIfAProcessMayHaveEnded`, whose case `finished helper` is expected to fail.

## Cost

A few reads of `/proc` for each process, only after an overflow.
