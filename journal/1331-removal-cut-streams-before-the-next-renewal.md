# 1331: A removal cut the streams of a router that missed its next renewals

**Found by** the `chronicle` tester. A pause of 5 s, or as long a partition from the controllers, reset a router's streams if it began before the router learned of `cirrus node remove`.

**Cause.** The first request declared a router gone, even without `--force`. It was removed after 2.5 s of silence, and hosts closed its sessions. [759](759-removal-cut-the-streams-of-a-paused-router.md) protected only a router that had begun its drain.

**Fix.** Only `--force` declares a node gone. Otherwise, a router that has not begun its drain must be silent for `DeathDelay`. The simulator's hosts now close the sessions of a removed router.

Requiring `--force` for every silent router was rejected: the previous release removes a crashed router without it. A router that is cut off from the controllers for longer than `DeathDelay` therefore still loses its streams when it is removed.

**Tests.** `TestRemovalOfBrieflySilentRouterKeepsTheCapAndTheStream`, `TestRemovalOfCrashedRouterEndsAndKeepsTheCap`, `TestSilentRouterIsRemovedOnlyAfterTheDeathDelay`.

**Cost.** Without `--force`, a crashed router is removed no earlier than 35 s after its crash or the last change of leader, instead of 2.5 s.
A router that is killed during its SIGTERM drain now needs `--force`, as the `downloads` tester found: the unforced command failed after 51 s, where the previous release removed it at once.
That stays, because silence does not distinguish it from a router that drains behind a partition, whose streams a removal would cut.
