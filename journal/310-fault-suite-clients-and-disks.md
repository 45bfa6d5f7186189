# Real clients and storage faults in the fault suite

## Problem

The suite passed on a release with leaked TLS leases, retried gRPC calls, pinned proxies, undetected old disks and clones that doubled the cap.
Its clients spoke plain HTTP/1.1. Its schedules restored an old disk only if they drew the same machine twice, and never flipped a bit or cloned a node.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the new clients run | In the common workload, so every scenario has them | Scenarios of their own: each holds one of eight cluster slots for 60 to 100 s |
| HTTP/2 | `http.ClientConn` with an own pool. A request is repeated only if no field was written | The standard pool, which replays and hides which connection a request used |
| gRPC | grpc-go as the client, one connection per call; 40 lines of framing in the app | grpc-go in the app, which is also every benchmark's image |
| Proxy | nginx in its own namespace. Its 502 becomes a closed connection, so the rules for routers apply. Each request counts as a new connection for promise 3 | A Go proxy |
| Aborts | A write limit below TLS, so the socket closes inside a record or frame | Timed aborts alone, which on a local link fall after the upload |
| Storage faults | A second schedule with its own random numbers: flipped bits, old disk, clone. Three seeds cover each for each role | More injectors in the existing draw, which changes every seed's faults and covers a combination only by chance |

A running clone explains no error to the checker. The app reports no open times for h2c, because the connection outlives a reset stream; only clients bound those.

## Defects found

1. **A connection went back from r3 to r2**, in 3 of the first 9 seeds. Before a deploy was acknowledged, one host pinned a connection to r3. Another, without the record,
   reported r3 as gone, and the router re-pinned. Revision numbers never restart, so a pin above all known revisions now means a stale host.
   The first fix returned 404 there; its unit test caught that. The next 15 seeds passed without the fix, so passing seeds are weak evidence for it.
2. **Two controllers ran under one Raft member ID.** A clone's address was compared only with a leader's member list. The isolated original had been the leader, so the clone
   started during the election and resumed as its member. The symptom was the original exiting with "the disk was rolled back", for an index that the clone had confirmed.
   The stored list now serves without a leader. The cost: a controller that moves while there is no leader waits for one. The first fix counted voters in the stored list, in which a new controller is
   still a learner. No random schedule found this, because none isolates a clone's original; `TestCloneReplacesIsolatedNode` does.
3. **503 after 0.5 s far below the cap**: 21 requests in seed 8, on a standby whose home stalled and then lost power. A load average above 100 caused the stall, but the
   refusals lasted for 13 s, at the delay of `StalledSlotTimeout`. The change "Refuse no waiter while its slot is in transit or its home only stalls" addresses that timeout; seed 8 has passed once since.
4. **A controller panicked at its start with "member unknown"**, in 2 of 7 crash schedules (seeds 3 and 18). It had lost power just after it received the leader's database.
   etcd 3.7.4 renames that file without a sync of the directory. It then closes the previous database, whose commit hook writes the new applied index into it. The power loss undid the rename:
   the disk had the received file, and a database without members at the snapshot's index 152, which etcd and `dbcheck.Verify` took as current. By our reading, a lagging voter would
   have skipped entries in the same way. `Verify` now completes the rename whenever the received file exists. On the failed disk, that restored all three members.

Wrong guess: a controller's clone that stayed unready for two minutes was correct. The partition had not separated it from its original.

## Not covered

Suspended instances, bits that flip under a running node, browsers' page loads, and a re-pin after ten deploys, which the checker would report.
