# A cloned controller lost two acknowledged deploys

In one run of `TestCloneReplacesIsolatedNode`, two services each had two different deploys acknowledged as r2. The first ones were acknowledged 1.2 s after the
partition ended, and 0.1 s before the isolated original panicked with "tocommit(72) is out of range [lastIndex(69)]".

The clone had resumed under the original's Raft member ID. By our reading, the new leader's heartbeats then carried a commit index that the clone had confirmed.
A heartbeat has no log check, so the original applied its own uncommitted entries, pushed them to the hosts and acknowledged them.

The check for clones compared only the store address. With `--initial-cluster`, that address comes from the flag, so a clone has its original's. The check never
fired in the fault suite, which passed unless a deploy was in flight. It now also compares the host of the cluster address. The port is left out, so that a
restart of all controllers with another port still finds a leader.

Wrong guess: an outdated stored member list. A fix for that changed nothing in a direct reproduction, whose list was current, and was dropped.

Rejected: deriving the store address from `--store-listen`. On an upgrade, every controller with a host name in the flag would appear to have moved.
