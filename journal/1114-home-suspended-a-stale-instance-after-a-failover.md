# 1114: The home suspended a stale instance after a short failover

**Found by** the `lineage` tester. An app loaded a counter during its boot and stored each increment. During a pause of the home of 2 s, a replica answered 2. After the next sleep, the home's resumed instance answered 2 again. The last release has the bug too.

**Cause.** The home ignored start notices while its instance was awake. That instance became idle after the replica's had ended, so no later notice stopped it.

**Fix.** An instance is not suspended if a start notice has arrived since its resume began or its start ended. The script then passed.

**First attempt.** It also counted notices during a boot. By the code, a boot that waits for the lock of the replica's instance would then not be suspended, although it follows that instance.

**Test.** `TestHomeResumesNoInstanceAfterAnotherHostHasServed`.

**Cost.** After a failover, a spread or a rebuild on another host, the next wake starts a new instance.

**Limit.** An app without a lock can still load its data just before the flush of another host's instance that ends during its boot. That was not run.
