# 845: A first removal during a partition of the controllers doubled the cap

**Found by** the `recheck` tester. `cirrus node remove` of a running host, 5 s into a partition of 55 s, gave 8 streams with a cap of 4, and then cut the first four.

**Cause.** A first request counted as the operator's word that the host was gone until its next renewal, and none arrived.

**Fix.** Only `--force` declares a host gone. Exempting only `active` hosts would not do: a host can become suspect just before the witnesses are cut off. The record now stores the declaration instead of its refutation, so a new incarnation, a restored request and a write by an earlier release all need evidence.

A first request still declares a silent router gone, since no witness observes routers.

**Tests.** `TestRemovalDuringAPartitionOfTheControllersWaitsForWitnesses`, `TestOnlyAForcedRequestDeclaresAHostOrADrainingRouterGone`, and `TestRemovalDuringAPartitionOfTheControllersKeepsTheCapAndTheStream` in the simulator, also run with 500 new seeds from 9,100,000.

**Cost.** A host that failed with most witnesses needs `--force`. So does a silent router whose removal a controller of 2161006 accepted and an upgraded leader has to complete.
