# 1330: A lost controller could not be removed after `cirrus recover`

**Found by** the `procedures` tester. `cirrus node remove` answered "a record changed concurrently" at every attempt, so the controller's certificate could not be revoked.

**Cause.** The revocation of an unlisted name was conditional on the absence of a controller record. `cirrus recover` drops the other members but keeps their records.

**Fix.** The condition is the record's current revision. The record stays, since it has the join time to revoke.

**Test.** `TestLostControllerCanBeRemovedAfterRecover`.

**Cost.** None.
