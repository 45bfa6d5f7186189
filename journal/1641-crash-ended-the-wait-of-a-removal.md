# 1641: A crash ended the wait of a removal

**Found by** the `meters` tester. While `cirrus node remove` waited for a successor's answer ([1521](1521-removal-trusted-a-silent-successor.md)), the host crashed or paused for 6 s. It was removed, and the service that only it could start answered 503.

**Cause.** The successors were asked only while the host was in service, so the first retry that found it `suspect` stored the removal.

**Fix.** Drains and removals also ask the successors of a `suspect` or `fenced` host. A failed boot then makes the removal wait instead of fail, so a host that stays down is removed as soon as it is `dead`, as before. `--force` skips the wait.

**Rejected.** Remembering in the call that it has waited: a repeated call would lose that.

**Open.** The removal of an `unhealthy` host still asks no successor: `TestRemovalOfAnUnhealthyHostWaitsForItsSuccessors`. That state has no deadline like `dead`, so the same wait could block the removal of a broken host. No fix was attempted.

**Tests.** `TestRemovalWaitsForSuccessorsUntilASilentHostIsDead`, `TestWaitingRemovalFailsIfASilentHostDoesNotBecomeDead`.

**Cost.** While the successors of a silent host are down or lack a service, its drain or removal is stored only once it is `dead`. If the command ends before that, it must be repeated. In one run each, such a host was removed 37.7 s after its crash, and 37.5 s without the fix.
