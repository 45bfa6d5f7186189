# 613: A canceled wake killed a running app without SIGTERM

The `core` tester suspected it from the code, and a test confirmed it.

## Cause

Every failure between the start of an instance and its first lease ended in SIGKILL, also for a resumed instance that was only waiting for a test connection.

## Fix

The host aborts the restore, and asks the driver whether the app has started. If so, it gets SIGTERM and its shutdown timeout.

Test: `TestCanceledWakeStopsARunningAppWithSIGTERM`.

## Cost

An app that accepts no connection and ignores SIGTERM is replaced one shutdown timeout later.
