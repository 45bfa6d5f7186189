# 1021: An overdue timer wrote to a connection that the host had closed

**Found by** the `closing` tester, as a variant of [1010](1010-idle-app-had-not-read-the-close.md). Three suspended services that flush through one `http.client` connection lost their event in 3 of 3 runs with a host pause of 20 s, and in 1 of 2 with 40 s. Pauses of 3 s and 10 s passed. The last release has the bug too. It was first listed as a known issue.

**Cause.** `startStopLocked` decided once, from the cause of the stop, whether the clocks omit the sleep. During the pause the watchdog shuts the kept connections down. Afterwards `errFenced` races with `peerCloseError`, and only the latter omitted the sleep. `resumeWithRetries` also shut the connections down after that decision, without a race.

**Fix.** Each attempt to resume for a stop polls the kept sockets. It omits the sleep if one is closed and no peer has sent data, and the stop then proceeds as after a peer's close. Omitting it at every `errFenced` would give lagging clocks to instances whose connections are intact. A first version read the TCP state, which would also have counted an app's own half-close.

No event was lost in four pauses of 20 s. The race is hard to hit on an idle machine: without the fix, one of two such series lost the events.

**Tests.** `TestCloseByTheHostLeavesNoTimerOverdue`, `TestStopOmitsTheSleepOnlyWhileAConnectionIsClosed`, `TestCloseOfAKeptConnectionIsDetectedFromEitherEnd`.

**Cost.** The cost of 1010 now applies to the host's closes too: a blocking client shuts down with lagging clocks. So does an app of which a further connection closes while it is saved again. The service's log says so in both cases.
