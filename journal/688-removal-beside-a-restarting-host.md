# 688: A removal beside a restarting host lost the snapshots

**Found by** the `sockets` tester, as a gap in [1062](1062-removal-dropped-uncopied-replicas.md). The only replacement restarted during the copy, the removed host exited, and all 8 services booted again.

**Cause.** The required number of copies was at most the number of hosts in service, which was zero for a moment.

**Fix.** One copy is required while any other host may return to service, that is, unless an operator has drained or removed it.

**Test.** `TestRemovalWaitsForARestartingSuccessor`.

**Cost.** If all other hosts have failed, a removed host stays until one returns, all are removed, or it gets SIGTERM.
