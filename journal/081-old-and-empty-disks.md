# 081: Keeping an old or empty disk from voting

## Problem

Raft assumes that a voter never forgets. Let A and B acknowledge a deploy that C misses. If A is down and B returns with an empty or old disk, B and C elect a leader without the deploy. With a static initial cluster, etcd derives member IDs from the addresses, so an empty B can be taken for the old B. With an old disk and a live leader, etcd panics on a commit index beyond its log.

## Empty disks: one path for every member

Only the first controller ever creates a store, as its only member: in `cirrus init`, or under `--initial-cluster` when every listed controller answers that it never had one. All others are added as learners, in a new cluster too. So a first start, a join, a replacement and a lost disk run the same code, and every local cluster tests it. The cluster record is written only when all initial members vote, so no deploy is acknowledged on one copy.

I expected serial joins to be slow. They were not; the first member's election was.

| Three controllers, shared machine | Time |
| --- | --- |
| First version: process start until the first learner is added | 1.2 s |
| Both joins and promotions | 0.2 s |
| With `MsgTimeoutNow` to the only member: all of `cirrus dev` with 3 hosts | 0.81, 0.82, 0.86 s |

etcd's strict reconfiguration check is off, since it wants 5 s of connectivity before each change. Joins are serialized, because a starting member asks its peers for the member list, and two that start together would wait for each other.

## Old disks

| Option | Why not, or result |
| --- | --- |
| A start counter that the peers remember | Misses an image taken during the latest run, which is what a VM snapshot is |
| Rejoin as a learner at every start | Exact while the others have a quorum, but copies the store at each restart, and cannot start a whole cluster |
| Wait for all members at every start | Exact, but one dead machine would then block a restart |
| **Compare the log's last index with what the peers saw** | Built |

Peers store each other's applied index twice a second. I first planned to store the leader's `Match` index, which is fresher. That is wrong: a new leader may truncate acknowledged entries, so a healthy disk could look old, and two such verdicts would stop the cluster. `Match` is used only live, from a leader that has just confirmed its quorum. etcd exports it only through `expvar`.

The remaining gap is inherent: if nobody who saw B advance is reachable, nothing distinguishes B's old disk from a B that was down.

A learner copies all artifacts before its promotion. Otherwise, replacing controllers one after another could lose an artifact although every step had a quorum.

## Evidence

- 120 rounds (4 runs of 30, same seed, different timing) of an erased store followed by three SIGKILLs within 1.2 s: no acknowledged write lost, no stuck member.
- Without the index comparison, `TestOldDiskDoesNotVote` fails: the two remaining controllers serve. Without the founder's conditions, `TestEmptyDiskDoesNotVote` fails: a second cluster appears.
- Replacing all three controllers stranded the running host and router, which knew only their `--controllers` flag. The same flaw made a host that joined a one-controller cluster depend on that controller for good. The feed now carries the addresses.
- The same test showed that one `leader changed` error from a read closed every feed of a controller. Reads now retry it.

## Restore

Epochs and generations are store revisions, and a restored store restarts them. Raising the revision would not be enough, since nodes would keep records that the backup lacks. My first follower rewrote its state in place (commit d643a23), which would have shown the gate generations that go backwards. Now the store gets a new cluster ID, and a node that sees it exits.
