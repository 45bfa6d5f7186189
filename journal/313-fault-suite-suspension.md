# Suspension and the pager in the fault suite

## Problem

The suite passed with suspension on, but tested none of it: its app keeps a Unix socket to the recorder, and no service had a reason to be suspended.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where | Seven services in the common workload, each instance with one connection to a broker in the test | A scenario for each fault, each holding a cluster slot |
| Double resume | A counter in the app's memory, reported outside the platform. SIGTERM increments it too | Response headers, which miss the resume that only stops an instance |
| Rotated secrets | The version of these services is a secret, so promise 3's rules check it | A further rule |
| Lost jobs | A logout handshake at SIGTERM, after which jobs and acknowledgements must be equal | Redelivery, which hides the loss |
| Bits under a running host | `FIBMAP`, a write to the loop device's file, and eviction. Reverted after 12 s, which bounds what it explains | A write to the file, which the host detects by its metadata before the pager reads it |
| Processes of a failed host | Its descendants and their threads' states | `/proc/PID/environ`, which is empty for a killed process that still has a thread |
| Mutations | Added to two existing runs | Two more runs |

## Defects found

The first three came from reading. Three runs of the mixed workload had no violation, because its partitions fence the home before a lock matters.

1. **A suspended lock blocked the standby without end.** With the home cut off from the routers only, no request was answered in 2 minutes. The home inferred remote starts
   from the grants that it sent, and a standing grant needs no message. Now the starting host sends a notice, each second until its instance is ready. The standby answered after 0.3 s.
2. **Each standing grant stopped the suspended instance**, so on three hosts the first request after a service's first deploy booted. The existing test had one host. The notice replaces that inference.
3. **A deploy suspended its instance, with its lock, while an instance of the old revision waited for that lock.** Only a unit test shows this one.
4. **The checker found a boot that waited 30 s for an instance without a request on its own host.** The holder was stopped at the commit timeout, which points to two concurrent deploys.
   A deploy's instance now also gives way to another build. A unit test covers that reading; the run was not reproduced.

## Wrong guesses

- A paused host left killed apps with four threads for 60 s, which looked like waits for the pager. In a repeat, every thread was a zombie with a tracer: the pause fell in a checkpoint. They hold no memory.
- Six runs had no resume at all. The shared disk was over 90% full, where hosts suspend nothing. Hosts now get their own filesystem.

## Open

- A paused host keeps the locks of its instances, also after it is declared dead, because the remote sockets belong to the host process.
- No notice crosses a partition between the home and the starting host. If the home keeps its lease, the lock lasts as long as the partition.

The checker accepts both.

Two scenarios also had a 429 from the spread service with at most 63 of 64 requests open, without a stall. The cause is unverified; the suspect is `scaler.LimitInstances`.
