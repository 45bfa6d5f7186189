# Shedding heavy services from busy machines

## Problem

In a run on 20 real 2-core machines with 10 hosts each, the home of a service with 880 requests/s stayed at
98% CPU for the whole 38 s. All its services had a p99 of 1.3 s, while the other machines were half idle.
Such a machine carries about 500 requests/s.

My wrong guess was that a busy host only needed lower fixed thresholds: 1,500 requests/s, or two full
instances. No fixed number fits both a 2-core machine and a 32-core one, or both a cheap app and a costly
one. The simulator had no model of CPU, so it could not show this. Selection also ignored machines, and
could have spread a service over ten hosts on the same two cores.

## Options

Only the last was built.

| Option | Weakness |
| --- | --- |
| A busy host redirects every request | Every light service wakes a second instance, and in a busy cluster requests bounce |
| Weights from measured CPU per request | Needs per-service accounting of app, host and kernel time |
| Grow while busy, shrink while not | Each shrink overloads a machine again, every few seconds |
| **Grow while busy, shrink only with the traffic** | After a transient, a service keeps a few more instances than it needs |

## Rules and their reasons

- One more host per busy host every 500 ms, so the spread doubles while all are busy.
- Growth ends below 50 requests/s per host. That bounds the instances in a wholly busy cluster by the traffic.
- A machine that stays busy while most others are not is dropped. With no such majority nothing is dropped,
  so a busy cluster does not churn.
- Selection keeps its current hosts. Otherwise a dropped home would return whenever its exclusion ended.
- The rate counts arrivals, not admissions. An overloaded home admits slowly, and so spread last when it
  most needed to.
- A spread is polled every 500 ms, not 100 ms. With 64 hosts that is 256 messages a second on the home, not 1,280.

## Results

Simulated, with machines that report busy above 400 requests/s. The model has no queueing delay.

| Load | Result |
| --- | --- |
| 880 requests/s | 3 machines within 5 s; none busy and no restore in the next 15 s |
| 7,000 requests/s | 29 machines within 8 s (18 would do); the same afterwards |
| 300 requests/s, the home busy for another reason | Leaves the home; at most 5 restores in a minute |
| All machines busy, 20 and 300 requests/s | 1 and at most 12 restores in two minutes |

On real processes I could test only the wholly busy case, because other work saturated the machine. A
service at 20 requests/s stayed on its home. One at 400 requests/s first spread after **11.2 s**, not the
expected 4.5 s. An overloaded machine stalls, the 100 ms rate estimate dips in each stall, and each dip
restarted the delay. A script with 400 ms stalls reproduced it. With the rate of a whole step, two real runs
both spread after 4.7 s. The gain in latency on separate machines is not measured here.
