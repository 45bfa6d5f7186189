# 1630: Hosts remove a long-poll cursor (open)

**Found by** the `renewals` tester. After `cirrus update` or an added domain, a subscriber of nginx's Nchan module received its first message in a loop, and never the next ones.

**Cause.** Nchan's cursor is `If-Modified-Since` with `If-None-Match`. A request without its date gets the oldest message, whose date hosts remove again. A host cannot tell a cursor from the validator of a cached file.

**Partial fix.** The fix of [1476](1476-deploy-confirms-a-page-written-during-its-build.md), which removed dates after every deploy and every added domain, was reverted. Nchan then delivered all three messages after both changes.

**Rejected without being built.** Keeping the date of a request that also has `If-None-Match` would leave the loop for a cursor that is only a date.

**Open.** The narrower rules of [778](778-stale-validators.md), [1174](1174-remaining-stale-validators.md) and [1471](1471-promotion-confirmed-an-old-page.md) remove cursors too. Nchan loops during a split. It does not on `2161006`, which removes no validators, so this is a regression against that release. Dropping those rules would bring back a 304 for a changed file after each rollback.

**Test.** `TestDateCursorAdvancesAfterAChange` requires that a cursor advances after an update and an added domain, and is expected to fail after a change of the command.

**Cost.** The cases of 1476 are open again.
