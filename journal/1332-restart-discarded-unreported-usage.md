# 1332: A host's restart discarded the usage of a whole outage

**Found by** the `procedures` tester. After `cirrus recover`, `cirrus usage` counted none of 50 requests that were served without a majority.

**Cause.** Unreported usage existed only in memory, and each host restarts to move to a recovered or restored cluster. SIGINT, and a crash or SIGTERM during an outage, lost it too.

**Fix.** After a failed report and at its exit, a host writes the unconfirmed reports to `usage-v1`. The next process sends them under their reporter ID and sequence numbers, so that a controller counts each once. It then deletes the file and takes a new ID. Keeping the old ID would hide later reports after a rollback of the disk.

**Tests.** `TestUsageDuringAnOutageSurvivesRecover`, `TestRestartsDuringAnOutageNeitherLoseNorDuplicateUsage`, `TestOutdatedOrCorruptBacklogHidesNoLaterUsage`.

**Cost.** One synchronous write for each failed report. A disk that is rolled back to an image with the file can repeat those reports once.
