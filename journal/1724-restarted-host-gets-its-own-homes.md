# 1724: A restarted host gets its own homes back

**Problem.** Final [run marks](1720-run-marks.md) keep other hosts' proofs across a graceful restart, and the simulator's script passed. On three real hosts, one restart still made 9 of the other hosts' 18 suspended services boot. Balancing gave the returned host the first homes that evened out the counts, and every move of a home stops its shard's suspended instances.

**Fix.** The shard record names the replica that lost the home to a restart, and balancing returns exactly those homes. Until then it takes no home from a substitute, and gives the returning host no other. After a restart of each host in turn, 0 of 48 wakes of other hosts' services booted.

**Rejected.** Leaving the homes where they went would empty each host of homes in a rolling upgrade. Deriving the former home from the order of the replicas needs no field, but balancing has never kept that order.

**Cost.** The restarted host's own shards move twice, so an instance that the substitute has suspended meanwhile stops too.

**Test.** `TestRestartMovesOnlyTheHomesOfThatHost`.
