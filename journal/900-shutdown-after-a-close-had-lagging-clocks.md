# 900: A shutdown after a peer's close used an expired token

**Found by** the `frameworks` tester, as a regression of [650](650-timer-used-a-closed-connection.md). In 3 of 3 stops, the SIGTERM handler's monotonic clock had missed the whole sleep.

**Cause.** The resume omits the sleep, so that the app sees the close before its timers run. Nothing added it before SIGTERM.

**Fix.** When the app has handled the close, the host saves it and resumes it with the full time. If it cannot be saved, the service's log says that the clocks lag. [1010](1010-idle-app-had-not-read-the-close.md) limits this to apps that close their end.

**Test.** `TestShutdownAfterACloseSeesTheTimeAsleep`.

**Cost.** Such a stop takes a further save, a resume and up to 1 s for the overdue timers.
That exceeds the promised 1 s plus the shutdown timeout, which is an open bug: `TestStopAfterACloseEndsInTime`.
