# A checker that is sound without trusting the platform

## Problem

The promises are about what apps and clients experience. The platform's own logs and lease lists disappear with the host
that a test kills, and a bug in the platform could falsify them.

## Observing the app

| Option | Verdict |
| --- | --- |
| Standard output through `cirrus logs` | Not built. It is bounded, and passes through the host, so a kill loses the lines that would show a replay |
| Outbound TCP to a recorder | Not built. The host proxies it, so it stops when the host is paused |
| A file in the instance's `/tmp`, read through `/proc` | Not built. An instance with a 50 ms idle timeout is gone before a scan finds it |
| **A Unix socket under `/usr`, which instances see** | Chosen. A line is in the kernel before the app acts, whatever then happens to the host |

## Counting open requests

The obvious measure, from the handler's start to its end, is unsound: the platform closes an aborted request's connection and
frees the slot, and the handler notices later. A tolerance would hide real overlaps of that length. Instead the app reads
its clock, asks the kernel whether the connection is still established, and only then reports that time. The count is a
lower bound, and needs no tolerance on one machine. Refusals are checked against an upper bound from the clients.

On seven machines, `--clock-skew 5ms` gave 9 over-admissions. One had been "delivered" 7 ms before it was sent. Bounding each
machine's offset from request and response times gave −8 to +5 ms; with those removed, 2 ms of skew gave none, and so did the
one client's own clock with no skew. The default of 100 ms saw 5 of 19 services at their cap.

## Can it fail?

| Defect, built in with an overlay | Violations in one run |
| --- | --- |
| Replay after a host loss | 82, and 1 refusal that had been delivered |
| Last chunk after a failure | 29 |
| Acknowledgement before the push | 100 |
| One slot too many | 137 |
| Routers report nothing open on a fenced host | 41 |
| Leases of a lost session kept | 104 process sightings, and 12 refusals below the cap |
| etcd without `fsync`, then power loss | No controller came back. This shows that the emulated power loss drops writes; it is not in the suite, because it ends in a 2-minute timeout |

The fifth was missed once on a busy machine: the stream was not on the home that the scenario paused. The scenario, which the real
cap 1 test shares, now fails the host that has the lease. Without the defect, that test would have passed and checked nothing.

The first workload never spread a service beyond its home; 16 long random schedules passed on it. Reading the scaler's thresholds
showed the gap, and the random and drain tests now add a saturated service with 64 instances.
