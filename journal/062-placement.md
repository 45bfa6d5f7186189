# Placement is a pure function of the stored placement

## Options

| Option | Result |
| --- | --- |
| Rendezvous or ring hashing | Needs no state, but homes fail back whenever a host returns, a replica cannot catch up before it serves, and with 10 shards per host the load is uneven. Rejected on paper. |
| An incremental planner with indexes | Fastest, but its state must follow failed writes and leader changes. Not needed. |
| Recompute the next step from all records | Chosen. A failed or partial write needs no handling. |

One heap of hosts per zone makes a choice O(zones + log hosts). At 10,000 hosts and 100,000 shards a plan takes 68 ms when nothing changes, 119 ms with
500 hosts fenced, and 302 ms for a new cluster (shared machine). It runs only when an input has changed, and uses at most a third of a core.

Ties between equally loaded hosts are reshuffled after each choice. A fixed order would give the same three hosts all their shards in common, and one failure
would move all its homes to two hosts.

## What changed on the way

- A drain that was undone left shards with four replicas for good (11 of 150 random schedules). The newest live replica is now dropped.
- Replacing a failed replica at once looked right, but after a slow restart of the whole cluster the first three hosts would replace every replica, and all
  snapshots would be rebuilt. A host now stays a replica for 60 s. A shard with no live replica gets a temporary fourth.
- Adding a 100th host (1,000 shards, fair share 30 replicas and 10 homes) copied 31 replicas and moved 18 homes. Never moving the home's own replica for load
  makes that 33 and 15.

## 2,000 hosts that start together

`go test -bench IdleCluster ./internal/controller/members` runs one controller with real etcd and 2,000 real agents over mTLS in one process, with 20,000 shards.
There are no host processes and no feed. One run per row unless two are given; the machine was shared (load average 19 to 52), so the times are rough.

| Version | All registered | Balanced | Writes per shard |
| --- | --- | --- | --- |
| First | 5.9 s | 19.2 s | 12.4 |
| + balancing waits until no new host has registered for 250 ms (under the CPU profiler) | 31.4 s | 34.0 s | 2.8 |
| + an early retry waits for the previous call; one connection per controller | 6.8 s | 7.8 s | 1.02 |
| + concurrent node writes share a transaction | 4.4 s, 4.7 s | 5.3 s, 5.6 s | 1.02 |

The 31 s was congestion collapse. To start small clusters quickly, an agent first retried every 50 ms, and Go's HTTP client began a new TLS handshake for each
call that found no finished connection. Handshakes were the largest item in the profile (17%).

In the steady state there is no store write. Both sides together use 1.2 to 1.9 cores, or 0.6 to 0.9 ms per renewal, spread over HTTP/2, TLS, the scheduler
and the garbage collector. A long-lived stream per host is the obvious next step if controllers become short of CPU; it was not tried.
