# 1021: An overdue timer writes to a connection that the host has closed

**Found by** the `closing` tester, as a variant of [1010](1010-idle-app-had-not-read-the-close.md). Three suspended services that flush through one `http.client` connection lost their event in 3 of 3 runs with a host pause of 20 s, and in 1 of 2 with 40 s. Pauses of 3 s and 10 s passed. The last release has the bug too.

**Cause.** `startStopLocked` decides once, from the cause of the stop, whether the clocks omit the sleep. During the pause the watchdog shuts the kept connections down. Afterwards `errFenced` races with `peerCloseError`, and only the latter omits the sleep. `resumeWithRetries` also shuts the connections down after that decision, without a race.

**Open.** No fix was tried. One needs to decide just before each resume: omit the sleep if a kept connection is closed and no peer has sent data. Omitting it at every `errFenced` would give lagging clocks to instances whose connections are intact.

**Test.** `TestCloseByTheHostLeavesNoTimerOverdue`, marked as a known bug. It covers the close in `resumeWithRetries`, and not the race after the watchdog's close.
