# 1120: An app's exit after its close frame reset a WebSocket

**Found** as an untested lead beside [1101](1101-job-killed-before-the-upgrade-resets-a-websocket.md). A Python app sent 200 kB or 3 MB and a close frame, and its main process exited with status 0. In 12 of 12 streams, a slow client got a reset after 98 to 131 kB.

**Cause.** The host relayed a WebSocket as raw bytes, so it could not tell a complete one from a truncated one. Any end of the main process counted as a crash, and the router's reset discarded the output that it still held.

**Fix.** `webSocketScanner` follows the app's frame headers. After a whole close frame, a FIN or a reset from the app completes the stream. The same 12 streams then arrived whole.

**Not built.** Accepting exit status 0. The main process can exit with 0 in the middle of a stream, or with 1 after its end.

**Tests.** `TestFailureResetsAWebSocketOnlyBeforeItsCloseFrame`, `TestScannerFindsOnlyAWholeCloseFrame`.

**Cost.** On the host, a pointer in each HTTP/1 app connection, a 16-byte allocation for each WebSocket, and a look at 2 to 10 bytes of each frame. Throughput was not remeasured. Other upgraded protocols and close-delimited bodies have no known end marker, so the end of the main process still resets them.
