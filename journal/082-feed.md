# 082: The mirror, the feed and the speed of the control plane

## Problem

2,000 hosts need their part of 200,000 records, and one etcd watch for each host does not keep up.

## Design

Each controller has one watch, which maintains a decoded mirror. A hub indexes the mirror by shard and host, and appends each change to the queues of the nodes that need it. Records in a feed are never deleted, so a reconnecting node needs no history, and a slow one is simply disconnected. A stream sends at most every 50 µs times the number of streams, so changes coalesce when thousands of nodes register together.

Search scans a slice of names: 5 to 6 ms at 200,000. A sorted index would not remove the scan, because the response counts the matches of a substring.

## Wrong guess: every host can have every node record

I estimated 4 million small records as affordable. One run each, 2,000 hosts and 20,000 services:

| | All records (039c339) | Own shards and a spill group (ef57b50) |
| --- | --- | --- |
| Controllers' CPU for a restart of everything | 89 s | 56 s |
| Deploys a second, saturated | 382 | 1,626 |

The second row overstates the gain: the controller that I profiled was nearly idle at 382, so the limit was the one process that held all hosts' copies. The cost is that a host spills only to its group of about 128 and to the hosts of its shards, so a full group refuses while another has room.

## Real controllers, simulated hosts

`go test -run none -bench ControlPlane -benchtime 1x ./test/controllers -args -hosts 2000 -services 200000`

Three controller processes with real disks and mTLS. The 2,000 hosts share one process; they run the production membership agent and follower, have no gate, and answer that the snapshot exists. All services have one artifact. **The 32-core machine was oversubscribed by other work in every run.**

| Load average | 75–100 | 80 | 110–165 |
| --- | --- | --- | --- |
| Deploys a second, 256 clients | 2,202 | 2,163 | 1,314 |
| Controllers' CPU for a deploy | 3.7 ms | 3.7 ms | 4.3 ms |
| Open loop at 1,000 a second: commit to acknowledgement, p50 / p99 | 14 / 115 ms | 7 / 55 ms | 6 / 87 ms |
| The whole deploy from its scheduled time, p50 / p99 | 37 / 400 ms | 16 / 205 ms | 15 / 343 ms |
| A page of 100 search results with its calls to hosts, p50 / slowest of 100 | 38 / 145 ms | 40 / 323 ms | 48 / 2,750 ms |
| After SIGKILL: controller ready | 11.2 s | 13.2 s | 8.6 s |
| After SIGKILL: every host has a lease and its records | 14.0 s | 19.0 s | 10.0 s |
| Peak memory of one controller | 1.2 GiB | 1.2 GiB | 1.3 GiB |

Two more runs, at load averages near 300, did not finish within 5 and 7 minutes: renewals were late, and thousands of hosts were marked suspect. Two early runs with 200 hosts, at a load of 110 to 160, had a commit-to-acknowledgement p99 of 2.2 and 3.6 s.

The profile of a deploy is flat. It makes six calls to hosts, and system calls take 15%, garbage collection 10 to 23% and etcd's apply loop 6%. I batched nothing.

The first start of the cluster cost the controllers between 42 and 237 CPU seconds. While hosts register, shards move repeatedly, and each move makes a home write the shard's holders. This benchmark survived that, and so it understates what real hosts do when they all join at once.

## Simulation: 1,000,000 services and 10,000 hosts

`go test -run none -bench Simulated -benchtime 1x ./internal/controller/feed -args -hosts 10000`

**Simulated.** The production store, placement, catalog and hub run on one etcd member that serves every host. A host is a function that encodes its messages. There is no network, TLS, replication, lease renewal or call to a host. One run for each column.

| Hosts / services | 2,000 / 200,000 | 10,000 / 1,000,000 | The same, larger scan pages |
| --- | --- | --- | --- |
| Load average | 80–120 | 80–285 | 180–275 |
| First placement | 0.04 s | 0.39 s | 0.21 s |
| Restart: etcd, mirror and indexes | 4.5 s | 38 s | 33 s |
| First update to all hosts | 0.8 s | 12.5 s | 10.0 s |
| Its size for each host | 66 KiB | 67 KiB | 67 KiB |
| Write to feed at 1,000 a second, p99 | 96 ms | 945 ms | 485 ms |
| Search | 16 ms | 131 ms | 112 ms |
| Live heap | 269 MiB | 1,360 MiB | 1,359 MiB |

A host's data is constant and memory is linear. One quadratic term appeared: etcd counts all remaining keys for each page of a scan. Pages of 250,000 in place of 20,000 cut the scan from 8.0 to 3.9 CPU seconds. The feed's delay at 10,000 streams on one controller is mostly its send interval of 500 ms; deploys push directly and do not wait for it.

The first limit is the restart. It is serial, and at a million services it missed 30 s on this machine. The next steps would be to decode the tables in parallel and to store fewer than three keys for each service.

## Announcing a new controller

On two cores, the test that replaces every controller failed once: the router and the host never learned a new address. The hub polled the
member list every 500 ms, and the controller that served their feeds was killed about 420 ms after the first replacement joined. That is inferred from the logs.
The hub now also announces the list when a controller writes its record. A unit test fails without that. The replacement test then passed 72 times
on two cores; the old failure rate was not measured. A node that misses the replacement of every controller needs `--controllers`.
