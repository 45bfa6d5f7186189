# 669: The logs of deleted services stayed for seven days

Found by the `known` tester. Twelve deletions and deploys of one service left 7.7 MB of logs, also after the project was deleted.

## Cause

Each new service has a new log, and only age removed one.

## Fix

A host deletes the log when its catalog sees the deletion or a new service ID. Absence from the catalog is not taken as proof, because the service may have spilled here or be in its first deploy. Those logs are instead bounded at 256 MiB for each project, oldest first, at each collection.

Test: `TestDeletingAServiceDeletesOnlyItsLog`, `TestProjectLimitDeletesItsOldestCountedLogs`.

## Cost

A host that was down at the deletion, or only took spilled instances, still keeps that log, unreadable through the API, for up to seven days.
