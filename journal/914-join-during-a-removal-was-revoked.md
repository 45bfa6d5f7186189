# 914: A replacement that joined during a removal was revoked

**Found by** the `runbook` tester, who joined a replacement under a lost router's name and then removed that name. The removal revoked the replacement too.

**Cause.** A removal revokes every certificate that the name has had when it ends. That is intended for a join before the command: the controller cannot tell a replacement from a node that must be locked out (entry 789). But a silent host's removal takes about 38 s, and a join in that time succeeded with a certificate that was about to be revoked.

**Fix.** `cirrus join` refuses a name whose removal is pending. The manual gives the order: remove, then join.

**Test.** `TestJoinRefusesANameWhoseRemovalIsPending`.

**Cost.** A replacement under the same name waits for the removal.
