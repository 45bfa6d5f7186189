# 1101: A job killed before the upgrade resets a WebSocket

**Found by** the `variants` tester, as a gap in [687](687-canceled-job-reset-a-websocket.md). A Python handler sent SIGKILL to a forked job, and then sent status 101, 200 kB and a close frame at once. In two runs, a slow client got a reset in 32 and 43 of 240 streams. The last release passes, so this is a regression.

**Cause, from the code.** `Watch.Close` ignores only later crashes. One that was recorded before the 101 still reads the socket's offset in a goroutine, possibly after the close frame.

**Fix.** A closed `Watch` ignores `crashOffset`. After a close frame, no crash counts at all: see [1120](1120-exit-after-a-close-frame-reset-a-websocket.md).

**Tests.** `TestClosedWatchIgnoresAnEarlierCrashOfAChild`, and `TestWebSocketOutlastsAJobKilledBeforeTheUpgrade` for the race itself.

**Cost.** A forked worker that sends the 101 and dies before the host has read it now ends its WebSocket like one that dies later: with a FIN and no close frame.
