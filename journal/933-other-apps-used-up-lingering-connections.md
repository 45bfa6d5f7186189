# 933: Other apps' connections removed the protection of a buffered upload

A lead of the `recheck` tester, who saw nginx keep every connection of [678](678-h2c-upload-buffered-by-its-server.md) for its whole minute.

## Cause

A connection lingered only while the host had fewer than 2,048 idle ones, of any app and including the pools. Beyond that it closed at once, and a Node app lost the body that it had buffered.

## Fix

Lingering connections have their own capacity of 3,072, which services share by the dynamic threshold of package `quota`. One service gets at most three quarters of what the others leave. The pools' connections no longer count against it.

## Test

`TestConnectionsOfOtherServicesLeaveRoomForABufferedBody`. With the real limits, none of 10 uploads lingered before the fix.

## Cost

Up to 7,168 idle descriptors instead of 4,096, until the pools' connections expire after 30 s. A service above its own share still loses the protection.
