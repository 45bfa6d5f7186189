# 687: A canceled job reset a closed WebSocket

**Found by** the `protocols` tester. A Python handler ended a forked job, sent a close frame and returned. In 6 of 8 streams, a slow client got a reset and lost its unread messages. It was a regression of [544](544-worker-crash-looks-complete.md).

**Cause.** The watch for crashed workers covered upgraded connections too. It reads the socket's offset shortly after a process has ended, so the close frame could seem to precede the job's end.

**Fix.** After status 101 with `Upgrade: websocket`, the end of a child no longer resets the stream; that of the main process does. A child that was killed just before the 101 could still reset it: see [1101](1101-job-killed-before-the-upgrade-resets-a-websocket.md). A client sees a worker's crash from the missing close frame. Other protocols may lack an end marker, so they stay watched.

**Test.** `TestWebSocketOutlastsTheCrashOfAChild`.

**Failed attempt.** The first fix asked `IsCrashing`, as the last release did. The `queues` tester showed that this resets the next WebSocket after any process of the snapshot has exited, even with status 0.

**Cost.** The access log can miss the crash of a WebSocket's forked worker.
