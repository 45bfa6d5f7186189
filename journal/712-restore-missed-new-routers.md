# 712: A restore never found routers that all joined after the backup

**Found by** the `operator` tester. They stayed ready with their old tables, while changes were acknowledged.

**Cause.** Only a router reported routers.

**Fix.** A host reports the routers whose addresses its feed has.

**Left.** A host keeps that list in memory. If every node of the backup is gone, or is a host that has restarted since the controllers failed, one later router needs `--controllers`.

**Test.** `TestRestoreFindsRoutersThatAllJoinedAfterTheBackup`. It fails with a build of 2161006.

**Cost.** None.
