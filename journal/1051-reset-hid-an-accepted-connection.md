# 1051: An early disconnect made a working instance look hung

**Found by** the `history` tester. A client woke a single-threaded Python server with a request of 15 s and disconnected after 80 ms.
The next client got 502 after 10 s, and the log said that the app had accepted no connection.

**Cause.** The host resets the app's connection after a disconnect within 100 ms, or during an upload. That removes the socket from
`/proc/net/tcp`, so the check of [274](274-hung-instances.md) found one queued connection and no accepted one.

**Fix.** A connection that is reset before its accept stays in the listener's queue. So the host stops the instance only if that queue holds
as many connections as it has opened.

**Tests.** `TestResetOfAnAcceptedConnectionStopsNoInstance`, and `TestAppThatNeverAcceptsIsStoppedAfterAReset` for the opposite case.

**Cost.** An app that never accepts and whose queue overflows is left to the slower check for deadlocks.
That takes over 4,096 connections after a restore, and more than the app's own backlog after a boot.
