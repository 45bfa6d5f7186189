# 1135: An upgrade refused the requests of an app that holds a lock

**Found by** the `manual` tester. Four awake apps took an exclusive database lock at boot. When the last old host stopped, they got 503 `restore_failed` for up to 7 s.

**Cause.** The rebuilds on the upgraded hosts timed out while the old instance had the lock. Their back-off of up to 30 s outlasted that instance.

**Fix.** A move of the service's home ends the back-off. A build that fails after such a move is repeated once, since wakes have joined it.

**Gap.** The `procedures` tester's apps exit if the lock is taken, and need 1 s to shut down. The build after the move failed too, and kept the back-off at 30 s: refusals lasted up to 34 s. A move now resets it to 2 s.
With that alone, two of eight services were still refused for 24 and 32 s. An instance can also run on a replica that is not the home, so the drain or stop of any replica counts like a move.

**Tests.** `TestMoveOfTheHomeRepeatsAFailedRebuild`, `TestMoveOfTheHomeResetsTheRebuildBackoff`, `TestDrainAndStopOfAReplicaEndTheRebuildBackoff`.

**Cost.** Up to five earlier boots of a failing app for each such change.
