# 1010: An overdue timer wrote to a closed connection again

**Found by** the `shutdowns` tester, as a regression of [900](900-shutdown-after-a-close-had-lagging-clocks.md). A Python app that flushes through one `http.client` connection lost 3 of 3 batches.

**Cause.** The host took an idle app for one that had handled the close, and added the sleep. A blocking client does not read an idle connection.

**Fix.** The host adds the sleep only if all relays are established and no peer has reset one. A reset ends the relay, so the app's reaction is unknown. The check precedes the save, whose wait of 200 ms after a close would let more timers run.

**Test.** `TestUnreadCloseLeavesNoTimerOverdue`, `TestResumedAppHoldsAClosedConnectionUntilItClosesItsEnd`.

**Cost.** 900 is open again for blocking clients and after a reset: `TestShutdownAfterAnUnreadCloseSeesTheTimeAsleep`. The service's log says that the clocks lag.

**Open.** On ports 80 and 443 such an app is suspended again with the closed connection, and its timer writes to it at the next wake: `TestWakeResumesNoInstanceWithAnUnreadClose`. This is from the code. [893](893-wake-during-a-delivery.md) is not the cause, since the timer would use that connection with lagging clocks too.

**Failed attempt.** A prototype stopped the instance in `deliverEvent` if `MayHoldClosedConnection` was true, which fixed that test. With real processes, that condition also held for two correct clients: one that polls its socket before use, and one that had read a reset and closed its socket. Both would be stopped, with lagging clocks, at each such close, although the manual says that they are suspended again. Until its next use, the socket of a client that checks looks like that of one that does not.
