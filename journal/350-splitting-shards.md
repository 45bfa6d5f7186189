# 350: Splitting shards

## Problem

The shard count was fixed at creation, and its default was 1,024. At 2,000 hosts, 977 had no home. Released clusters have that count too.

## Options

| Option | Result |
| --- | --- |
| A default of 16,384 | Does nothing for existing clusters, and a cluster of three hosts pays for 16,384 takeovers at each restart. Rejected on paper |
| Change the count while every host is stopped | Trivially safe, but an outage that cuts streams. Rejected on paper |
| Double in one transaction | `hash % 2N` splits each shard in two, but 8,192 shards need 16,384 writes, and a transaction has at most 4,096. Every home would also take over at once |
| **Linear hashing** | Chosen. The cluster record has the initial and the current count. One transaction splits up to 256 shards. With equal counts the function is the old one, so nothing is migrated |

The leader splits by itself, to 5 to 10 shards for each live host, and always completes a doubling. Shards never merge: that would need two homes to agree.

## Why the cap and deploys stay correct

Both halves are exact copies of the record, with holders and spreads, and both get a new epoch. A host moves its service rows with their grants and leases when it
sees the new count, which arrives in the same feed update as the records. The rest is the existing takeover. A host that has not seen the split cannot answer for the
new shard, so it stays uncollected and listed there, and deploys wait for it. It accepts their records under the old shard.

`Store.FindShard` read the count and the record separately. With a split in between, it would name the hosts of the wrong half, so it now reads both under one lock.

## Checks

Splits are an operation of the simulator, also in the schedules without faults, where no refusal below the cap is allowed. 40,000 schedules moved a service
to a new shard 31,364 times without a violation. The simulator runs the production escrow and routing table, but models the transaction and the feed.
`test/controllers/split_test.go` covers those with real processes, and the first release's data directories are split in `first_release_test.go`.

| Deliberate bug | Found |
| --- | --- |
| The new half has no holders | Over-admission, seed 45 |
| The halves keep the epoch, which looks sufficient since the home is the same | Over-admission, seed 3110. The expected cause: a holder that has split sends an inventory without the moved service to a home that has not |
| A host keeps its grants in a half whose record it never receives | Not found in 15,000 schedules. A host is removed only without slots, so that step is only a precaution |

Spill groups were derived from the count at the controller's start. They are now divided again after each complete doubling. Doing so at each multiple of 1,280
would make most hosts follow most others, because a stream never stops following a node.

In the planner alone, 2,000 hosts that go from 1,024 to 16,384 shards end with 7 to 10 homes each, after 7,558 copies and 8,748 home moves.

One run of a modified `BenchmarkIdleCluster` (real etcd, planner and 2,000 agents in one process; copies are instant and there is no feed) placed 1,024 shards
on 200 hosts and then started 1,800 more. After 161 s there were 16,384 shards, every host had a home and none more than 10. That took 172,644 writes of shard
records, each of which every router would receive. The machine's load average was above 100.
