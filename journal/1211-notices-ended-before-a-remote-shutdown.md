# 1211: The home suspended an instance that started during another host's shutdown

**Found by** the `successors` tester. After a short failover, a replica's instance stored a counter 9 s after SIGTERM. A deploy during that shutdown left a suspended instance with the old count.

**Cause.** The final start notice preceded SIGTERM. A former home's stop of a suspended instance sent none.

**Fix.** That stop now sends one. If either kind of shutdown lasts 1 s, notices continue until a final one after the exit. The script then passed.

**Rejected.** The first version sent a notice after every exit, and passed the script too. By the code, that notice races with the start of a successor that has waited for the app's lock, as in `TestSuspendedLockBlocksNoStandby`, and would prevent its suspension at random.

**Tests.** `TestNoticesCoverAShutdownOnAnotherHost`, `TestFormerHomeNotifiesTheHomeOfAFastStop`.

**Cost.** One notice for each stop on a former home, and one a second during a slow shutdown. An instance that runs beside such a shutdown is not suspended.

## Shutdowns of less than 1 s

**Reproduction.** With a flush 0.7 s after SIGTERM, a wake on the home loaded the old count, was suspended, and later overwrote the increment (one run).

**Fix.** A shutdown report precedes the final notice, and a second one follows the exit. The second stops nothing, so it cannot race with a successor that has waited for a lock. Between the two, the home's first boot waits, and no other new instance or deploy's boot is suspended. The run then returned the right count. Notices during a start now count too.

**Tests.** `TestNoticesCoverAShortShutdownOnAnotherHost`, `TestBootThatOutlastsARemoteInstanceIsNotSuspended`.

**Cost.** Two messages for each shutdown outside the home, and a wait of up to 2 s for a boot that begins during one.

## A boot that ends with a connection

**Cause.** The first version of that fix exempted such a boot, since it may have waited for the other instance's lock. One that takes no lock causes the same events, so that was a guess.

**Fix.** The exemption is gone. `TestSuspendedLockBlocksNoStandby` relied on it to get a suspended instance for its second partition. It now allows one more wake, only if the status gives this reason; its partitions and checks are unchanged.

**Test.** `TestConnectedBootThatOutlastsARemoteInstanceIsNotSuspended`.

**Cost.** One more boot after a failover for an app that holds a lock.
