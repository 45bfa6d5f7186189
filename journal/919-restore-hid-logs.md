# 919: A restore hid log lines that were intact

**Found by** the `maintenance` tester. With eight hosts, 3 of 8 services had lost their logs after a restore, without a warning.

**Cause.** A backup has no shards, so `logs` asked only the hosts of the new placement (entry 753).

**Fix.** The store has the time of its restore. For the seven days of the log's retention, `logs` of an older service also asks every host that joined before that time, and names those that do not answer.

Shards in the backup would not be enough: a service can move between the backup and the restore, and earlier backups lack them.

**Test.** `TestLogsIncludeHostsFromBeforeARestore`.

**Cost.** In those days `logs` calls nearly every host, and warns about any that is down. An optional field in the cluster's record.
