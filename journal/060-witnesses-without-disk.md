# Witnesses keep nothing on disk

## Problem

A witness that has seen a host marked suspect must never renew its admission again, or a fenced host admits beside its successor. A router
can restart with an old or empty disk, and it must serve while all controllers are down, so it cannot ask what it has forgotten.

## Options

| Option | Result |
| --- | --- |
| Persist the marks with fsync | An old disk is undetectable without a controller. Rejected on paper. |
| A restarted witness refuses until it has reached a controller | Safe, but each router restart during a controller outage removes a witness for the rest of it. With two routers, one restart stops the cluster. Rejected on paper. |
| Marks in memory; only a controller can undo an expired lease | Safe, because a fenced host's lease has always expired. But a 5 s pause of a host during a controller outage disables it until the outage ends. |
| Marks in memory; a host counts a witness only if that process started before the lease's deadline | Chosen. |

The chosen rule is one comparison in `Lease.ApplyVouch`. A fence rests on answers given after the lease expired. A witness process that was
running at the expiry and still runs would remember having given one. While the lease is valid the comparison is always true, so a restarted
router vouches at once. In the other direction, a witness claims silence only for its own uptime.

A mark is the store revision of the suspicion, and a host presents the revision of its last grant. Clearing a suspicion therefore needs no
message to the witnesses, and marks may arrive late or twice.

## Quorum sizes

Hosts need a majority. The detector needs only a set that intersects every majority: half, rounded up. With two routers, a majority on both
sides would let one machine that runs a host and a router block failover for good. The opposite split (hosts need one, the detector both)
has the same defect. The price: with two routers and no controller, hosts need both routers.

## Evidence

Each answer becomes an interval on the leader's clock, shrunk by the round trip and by 12.5% drift. Overlapping intervals of one witness merge,
so the drift margin is paid once. The fence needs one interval common to the store and to every witness set that the host may use.

Hosts confirm a new witness set in their renewals, which are not stored. A write per host would send hosts × nodes feed messages for each
change. Instead the leader writes once, when every active host has confirmed, and lists the exceptions.

## Checks

`TestRandomFaults` passes 10,000 seeds (60 faults each; clock rates at both extremes). To see whether the tests can fail, each rule was broken in turn:

| Mutation | Failing seeds of 300 | Failing scenario tests |
| --- | --- | --- |
| A restarted witness can renew an expired lease | 6 | 1 |
| The detector needs one witness fewer | 23 | 3 |
| Retired witness sets are ignored | 31 | 2 |
| A witness claims silence from before its start | 3 | 0 |
| The intervals need not be common | 0 | 1 |
| No drift margin on the waits | 5 | 0 |
| Lost requests are not reported | 3 | 1 |
| A restarted router's report is trusted | 7 | 1 |

Neither kind of test alone catches all eight.
