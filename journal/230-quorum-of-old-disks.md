# 230: A quorum of old disks

## Problem

Stop controller C and copy B's directory. Deploy and revoke a token. Kill A, revert B, start B and C. On `eb3fcdb` they
formed a quorum in 4 of 4 variants of `TestQuorumOfOldDisksWaits`. Entry 081 called this gap inherent. That is true only while
the evidence stays on controllers: to B and C, this history looks like a power loss that A did not survive.

## Options

| Option | Verdict |
| --- | --- |
| Wait for every controller at a start without a leader | Exact for one old disk, but a power loss with one dead machine needs an operator. Kept for a cluster without hosts and routers |
| Ask running nodes for their feed revision | Hosts store none, and a revocation is in no feed. Fails once the nodes restart. Kept as a second check |
| Other nodes store the highest acknowledged revision | Shows that B and C both lack it, but not which of them lost it. When A returns, all three start, and B and C can still elect each other. It would need a protocol that lets only one of them vote |
| **Other nodes store which members have which log index** | Built. B learns that it was rolled back, and abstains. C merely missed the change, and votes as Raft expects |

Only the last was built; the others were rejected by reasoning.

## Design

Before an acknowledgement, a controller waits until a majority has the committed index on disk, and then stores that fact on a majority of the
controllers and a write quorum of the **recorders**: up to seven hosts and routers. The barrier is in the API, not in the store's commit, for two reasons.
A repeated request commits nothing but is acknowledged. And fencing a host must not wait for hosts. The leader records such internal writes every 100 ms.

- **Not the witness set.** It has only routers, so one failed controller and the only router would stop the API. The selection code is shared.
- **An old disk knows an old set.** A change of the set is therefore stored on the old set too, and a reader follows the chain.
- **Recorders can be lost for good.** Then even `token create --scope join-host` would block. So storing the evidence on every voter also suffices,
  and removing a dead controller needs no acknowledged write before it. Such a change is lost only if a majority of the disks is rolled back
  before the recorders return.
- **A recorder may be rolled back with its machine's controller.** Quorums therefore overlap in two. The price: three machines that each run every role do not restart by
  themselves without one whole machine. No rule can allow that safely, since the two disks then look the same as in the scenario above.
- **The disk is kept** until another controller leads, because `cirrus recover` may need it. Recovery keeps the member ID, so evidence carries the cluster ID.
- **A single controller** must start before its hosts. It reads each recorder before it first overwrites it, and marks the store as rolled back if the evidence is ahead of
  the position from which it resumed. A node whose feed is ahead of the store has the same effect.

Hosts used to serve RPCs only after a controller had given them the data key, which would have been a deadlock after a power loss. They now serve the evidence first.

## A wrong assumption

The old code said that etcd applies an entry only once it is in the local log, and my first version (18c535f) relied on it. Every test passed. In etcd 3.7.4, `raft.go` hands committed
entries to the apply loop before `storage.Save`, so a lagging follower reports an applied index that a power loss can remove. Its healthy disk would then have looked rolled back.
Sampling twice a second rarely met that window; waiting for the index aims at it. The Raft loop delivers a read index only after the previous save, so `WaitForIndex` now ends
with a linearizable read. I found this by reading, and did not reproduce it.

## Cost

200 sequential `SetProject` calls on `cirrus dev` with 3 controllers, 2 routers and 3 hosts, in ms, alternating builds. The machine has 32 cores and had a load average of 206 to 292.

| Build | Median | p99 |
| --- | --- | --- |
| `eb3fcdb` | 3.7, 3.3, 3.4 | 27, 11, 13 |
| With the barrier | 14.3, 16.3, 15.0 | 491, 91, 48 |

The barrier is three round trips and two fsyncs in sequence, and concurrent changes share it. Requests and wakes do not pass it.

## Left open

- With a majority of the disks rolled back, the return of A is not enough. It takes `cirrus recover` on A, which loses nothing.
- A controller that resumes from a memory image never passes the check at start. It compares itself with the evidence twice a second, which can lose the race with an election. No test covers it.
