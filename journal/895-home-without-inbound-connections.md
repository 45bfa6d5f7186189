# 895: A home that accepted no connections kept a suspended instance's lock

**Found by** the `audit` tester. With the home's ports blocked, a replica's boot waited for the lock, and the request got `wake_timeout` after 40 s.

**Cause.** A start notice needed a connection to the home, since idle escrow connections close. The home's probe tested only the other direction.

**Fix.** Each successful probe sends an empty escrow batch, which earlier releases also accept. The replica sends its notices on that connection.

**Test.** `TestReachableHostCanSendWithoutConnecting`.

**Cost.** While a home has suspended instances, it keeps a TLS connection to each probed host and writes to it once a second. The connection is replaced each minute if that host sends nothing.
