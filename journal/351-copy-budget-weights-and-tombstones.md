# 351: A budget for copies, host weights, and tombstones

All figures come from the planner alone (`placement/scale_test.go`). No copy was timed on real machines.

## Copies

The loss of a zone made one plan add a replica to every shard. The zone's return did nearly the same through balancing, which was paced by store writes only.

| Option | Result |
| --- | --- |
| A lower limit for each host | A host already copies one shard at a time. Even a limit of one keeps all 1,333 surviving hosts copying while they carry half as much load again |
| Copies for each second | The planner knows neither a shard's bytes nor the network's speed, and would need a clock |
| **Copies in progress** | Chosen: a tenth of the live hosts, at least 64. It follows the real speed, and the stored `joining` lists are its only state |

With 2,000 hosts, 16,384 shards, and a zone and 5% of the other hosts lost, 46 shards have no replica, 1,558 have one and 14,780 have two. That is 18,034 copies,
which used to start together. Now about 126 run at once, in that order, and every home has moved after the first plan. The cost is a longer time with two replicas.

A shared budget could be used up by a host whose copies never end, for example on a full disk. So only four copies count for each host, and none for a silent one.

## Weights

Memory bounds a host's awake instances and CPU its requests, so the weight is the smaller of its CPUs and its memory in units of 2 GiB. Each move lowers the
sum of count²/weight, so balancing ends, and with equal weights the rule is exactly the old one. With weights 4, 8 and 32, homes are within 15% of their
proportion and replicas within 10%. A record of the first release has no weight and counts as the average. Disk size and cgroup limits are not weighed.

## Removed nodes

I expected to delete a record once no shard names it. That is unsafe: the record is the only revocation of the node's certificate, with which a removed host
could register and fetch the data key. Also, a router that was offline would keep the node as active, since feeds carry no deletions. Both end when the
certificates expire. So the record shrinks to a tombstone as soon as nothing refers to it, its usage cursor is deleted, and the tombstone goes after 366 days.
A separate revocation table would hold the same fields for the same time, and would need deletions in the feed.
