# 1131: A removal moved homes before their copies existed

**Found by** a tester, once, and then reproduced. The only host was replaced by one at 2 Mbit/s. Of 501 requests in the next 330 s, 497 failed. [689](689-slow-link-never-finishes-downloads.md) kept the copies from finishing.

**Cause.** The request for a removal starts the drain, and a draining host admits nothing. [1062](1062-removal-dropped-uncopied-replicas.md) kept the host only as a source.

**Fix.** The request is stored once each shard that the host can serve has a caught-up replica on another host in service. The transaction expects those hosts' records, so concurrent removals cannot rely on each other. With both fixes, none of 106 requests failed.

**Rejected.** Leaving the homes on the draining host would not help, since its gate is closed.

**Drains.** `cirrus node drain` at first still acted at once, because it was the way to remove a host whose copies cannot finish. It now waits like a removal, unless its host is the last in service. SIGTERM skips the copies.

**Tests.** `TestRemovedHostServesUntilAnotherHasACopy`, `TestDrainedHostServesUntilAnotherHasACopy`.

**Cost.** Either command can wait 10 minutes, and must be repeated if it is interrupted during that wait. SIGTERM still acts at once, also on the only copy.
