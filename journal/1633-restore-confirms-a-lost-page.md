# 1633: A restored revision confirms a lost revision's page (open)

**Found by** the `renewals` tester. A client cached a page of a revision that was deployed after a backup. After `cirrus restore`, the earlier revision answered 304 for it.

**Cause.** A restore acts as a rollback, but adds no ambiguous dates. Nor does `cirrus recover`, which was not run.

**Failed attempt.** The restore added the dates of a rollback, from each target's deploy until the restore, and the client got 200. But a backup does not say which services changed later, so every service got those dates. A feed that had never been redeployed, with `If-Modified-Since` as its cursor, then repeated its first message, as in [1630](1630-removed-validator-was-a-cursor.md). Without the change it delivered all three. The change was undone.

**Test.** `TestRestoredRevisionConfirmsNoPageOfALostRevision` is expected to fail.

**Cost.** The client keeps the lost page until the file has a newer time.
