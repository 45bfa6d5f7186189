# 1211: The home suspended an instance that started during another host's shutdown

**Found by** the `successors` tester. After a short failover, a replica's instance stored a counter 9 s after SIGTERM. A deploy during that shutdown left a suspended instance with the old count.

**Cause.** The final start notice preceded SIGTERM. A former home's stop of a suspended instance sent none.

**Fix.** That stop now sends one. If either kind of shutdown lasts 1 s, notices continue until a final one after the exit. The script then passed.

**Rejected.** The first version sent a notice after every exit, and passed the script too. By the code, that notice races with the start of a successor that has waited for the app's lock, as in `TestSuspendedLockBlocksNoStandby`, and would prevent its suspension at random.

**Tests.** `TestNoticesCoverAShutdownOnAnotherHost`, `TestFormerHomeNotifiesTheHomeOfAFastStop`.

**Cost.** One notice for each stop on a former home, and one a second during a slow shutdown. An instance that runs beside such a shutdown is not suspended.

**Open.** A start within a shutdown of less than 1 s: `TestNoticesCoverAShortShutdownOnAnotherHost`, marked as a known bug.
