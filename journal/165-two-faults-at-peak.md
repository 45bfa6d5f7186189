# A power loss, and then a zone partition

## Problem

At full load 0.08% of the requests failed after 5% of the machines lost power, and 0.27% in the partition that followed
(`005-scale-runs.md`). The budget is 0.1%. With one replica per zone, arithmetic explains much of it: 0.25% of the shards lose
home and standby, and so every slot; and for 0.25% the only live replica is in the zone that is cut off.

## Changes

| Change | Reason |
| --- | --- |
| The third replica has floor(cap / 8) | Any one replica can serve, and a takeover always recovers some slots |
| A shard's second failed replica is replaced at once | Two zones again after about 10 s, not 70 s. It is off while 10% of the hosts are down, or a slow restart would copy most snapshots |
| A new home continues the spreads in its inventories | Holders used to forget their spread with the old ballot, which sent a hot service to one machine |
| A request that leaves a silent holder tries another holder; only a usable home ends a router's spread | Those requests all went to the home, and one lease from the standby erased the spread |
| A failover pings the other replicas and moves on after 100 ms | Two silent hosts cost 350 ms, not 500 ms |
| Bytes go with the ACQUIRE for 50 ms after a lease, not 100 ms, and stop 10 ms after the first unanswered one | Such requests cannot fail over |
| A silent holder counts with all its slots after 3 s or once suspect, not after 1 s | A stalled standby caused 429 above three quarters of the cap |

## Measurements

`TestPeakPowerLossThenZonePartition` picks the worst case for its hottest service. Each row is one run, on 18 cores of a shared machine.

| Version | Power loss: failed of 32,125 | p99.9 | Partition: failed of 23,968 | p99.9 |
| --- | --- | --- | --- | --- |
| `c9328de` | 5,549 | infinite | 1,888 | infinite |
| First five changes; optimistic for 100 and 20 ms | 5 | 180 ms | 33 | infinite |
| All | 0 | 206 ms | 19 | 256 ms |
| All | 0 | 210 ms | 22 | 284 ms |

Every remaining failure is `host_lost`. The first five changes were not measured separately, and the runs include those of
`166-spreading-on-small-machines.md`. The CPU cost of the shorter period was not measured; by `041-admission-and-failover.md` it falls on
sessions with 10 to 50 requests/s. The loss grows with the rate per session, so it should be lower in a large cluster.

## What failed

With the second standing grant, the home ran out at five eighths of the cap and recalled everything, the standby's grant too.
`TestNewHomeUsesOnlyProvablyFreeSlots` caught it. A recall now has a partial stage.

Witness majorities were a suspect, and are unchanged. Seven witnesses in three zones leave exactly four when the largest zone is cut off, so
one more silent witness would stop admission after 5 s.
