# 709: A removed router's streams were not counted

**Found by** the tester who followed the other testers' leads. With such a router, a pause of the home gave 8 streams under a cap of 4.

**Cause.** The detector assumes that a removed router has no requests after 46 s, but hosts accepted any router's certificate.

**Fix.** Hosts and routers refuse revoked certificates in every handshake and RPC, which also covers snapshots and witnesses, and hosts close existing sessions. A host that was already silent may have missed the removal, so its slots stay charged until it returns or is dead.

**Test.** `TestRemovedRouterServesNothing`, and `TestRemovedRouterBlocksTheSlotCountOfHostThatMissedTheRemoval` in the membership model.

**Cost.** Removing a router that is cut off only from the controllers cuts its streams.
