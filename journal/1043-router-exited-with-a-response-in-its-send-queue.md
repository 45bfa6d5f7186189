# 1043: After SIGTERM, a router exited before a slow client had its response

The `history` tester read 1.5 MB at 50 kB/s, stopped the router, and removed its network link 2 s after its exit.
The client got 0.3 to 0.5 MB. 2161006 has the bug too.

## Cause

`linger` closed a connection that expected no input as soon as the kernel had its output. The drain then no longer counted it.

## Fix

If output is unacknowledged, `awaitAcknowledgement` sends the FIN and polls `SIOCOUTQ`, for at most `--keep-alive-timeout`. After that it closes normally,
and the kernel goes on sending. It also runs outside a drain, since a `Connection: close` response may end just before one. An eviction does not wait.

Tests: `TestDrainWaitsUntilTheClientHasAcknowledgedItsResponse`, and `TestUnreadResponseDelaysADrainOnlyForTheIdleTimeout` for the bound.

## Cost

A connection that the router closes right after a write keeps its descriptor until the acknowledgement, and takes a `shutdown` and a few `ioctl` calls more; not measured.
A client that does not read its last response delays a router's exit by up to `--keep-alive-timeout`.
