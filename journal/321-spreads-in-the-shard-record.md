# Spreads in the shard record, and their deploys

## Problem

Routers learned spreads from unversioned hints in leases. Holders belonged to the shard, so a dead holder of a hot service delayed its dormant neighbor's deploy by 8.3 s.
A deploy prepared only the replicas, and the busiest service's p99 went from 17 to 601 ms.

## The record

`Spread.ready_hosts` is for routers, and `Spread.holders` restricts a holder to the services that list it. A holder that no spread lists, such as a former replica or any holder in a record of the released version,
may have slots of every service. So old records need no migration, and a writer that drops `spreads` is slow but safe. A separate list of restricted holders would have been a second thing to keep consistent.

A restricted holder can miss another service's deploy. Each link therefore has a scope, and any change of it raises the shard version that the holder must load before it takes slots.
The same field replaced `removalVersion`: asking for a removal narrows the scope at once. A new mutation covers it.

| How routers learn a spread without controllers | Verdict |
| --- | --- |
| Keep the hints and add a version | Two sources of the same list, and up to 256 names in each lease |
| Routers overflow to replicas by themselves | A wake with a full window would start three instances |
| One flag, `UsesReplicas`, that expires after 1 s | Chosen. Only replicas can join without the store anyway |

## Deploys

The snapshot goes to the spread's hosts before the commit, along a tree with two downloads per source: 100 hosts take 5 copy times, and the home uploads at most 10.
Artifacts still come from controllers, but off the request path.

Each gate shifts its traffic over 4 s, and answers `ApplyRecord` after that, so no connection after the acknowledgement reaches the old revision and no record field is needed.
Simulated, 3,000 requests/s and a restore of 30 ms of CPU: p99 of the worst second is 27.9 ms with the ramp and 61.8 ms without, from 24.3 ms. The simulator has no JIT.

Clients' connections are pinned, which the model ignores. Closing each with the ramp's probability would move all of them within a few requests, and most would return to the old revision.
The gate instead tracks the new revision's deficit of requests, closes a connection only while it is positive, and lets new connections run 8 requests ahead.

On real processes (6 hosts, 350 requests/s of 200 ms, one request per instance, idle timeout 1 s) the first version shifted nothing for 4 s and then everything: p99 408 and 231 ms in two runs, from about 213.
Requests moved only while the new revision had an instance, and it was started only once. It probably reached its idle timeout before a pooling client reconnected. The simulator's clients have no pins, so it missed this.
With a repeated warm-up, the new revision had 0, 34, 59 and 81% of the four seconds, and p99 stayed at or below 213 ms (one run).

## A home that pauses after a first deploy

The home often loaded the record before its replicas, which ignored its first grant until the retransmission. A pause in between left them without slots.
A replica now reports as soon as it has the record, and the home answers `ApplyRecord` only when responsive replicas have confirmed their slots.
