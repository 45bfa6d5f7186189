# 753: The log omitted the hosts that a service had left

**Found by** the `deploys` tester. After a drain, or after hosts were added, `cirrus logs` printed nothing and no warning for up to 5 of 16 services. The lines were still on running hosts. A dead host was omitted in the same way.

**Cause.** The controller asked only the shard's current replicas and holders, without the dead ones.

**Fix.** A shard's record keeps the time at which each host left it, for the seven days of the log's retention. `logs` asks those that left after the service was created, and names any that does not answer, including dead and removed ones. The feed omits the list.

Asking every host needs no record, but in a large cluster some host is nearly always down, so every result would carry a warning.

**Tests.** `TestLogsIncludeFormerHostsAndNameThoseThatAreDown`, `TestShardRemembersFormerHostsForTheLogRetention`.

**Cost.** `logs` calls more hosts, and warns for seven days after the removal of one. A backup has no shards, so a restored cluster does not know the earlier placement (see 919).
