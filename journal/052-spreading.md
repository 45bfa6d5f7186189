# Spreading a hot service

## Problem

Two requirements pull against each other. A service that goes from dormant to 10,000 requests/s must be
on several hosts within 1 s. A burst of 5,000 requests in 100 ms must start at most
ceil(cap / instance_concurrency) + 1 instances, and the home alone may already have started all but one.
By rate, the burst is five times hotter than the hot service.

## When

| Trigger | Burst | Hot service |
| --- | --- | --- |
| Open requests only | Spreads | Never spreads: 10,000/s at 5 ms is 50 open requests |
| Rate | Spreads, and breaks the instance bound | About 0.1 s |
| Rate for a fixed time | Spreads on a slow machine, where the burst lasts seconds | That time |
| **Rate for 6,000 requests** (or a few seconds) | Stays home | 0.6 s |

Only the last was built. The home asks the store for extra holders as soon as it sees the rate, so that
write overlaps the 0.6 s. The gate does not estimate the rate. It notifies the ledger every 256 admissions,
and only then does a 100 ms timer exist.

The count has a cost: a home that cannot keep up reaches it late. At a load average of 125–139 on 32 cores,
the second host answered after 0.63–1.57 s.

## Warm-up before the announcement

The first version announced a host as soon as it had a grant. On real processes the fourth host, which is
no replica, gave its first response 0.3–2.3 s after the third. It had to download the snapshot, and routers
sent it a quarter of the requests meanwhile. The benchmark hid the damage, because its 1,000 connections
cannot exceed the cap. An open-loop script with a 1.5 s download showed it: the waiting requests filled the
cap, and **5,277 of 30,000 were refused** (simulated). Every one of those refusals was legal, so no invariant
had caught it.

Now the home asks a selected host to restore one instance, and announces it when it reports that it is
warm. The script refuses none. A host that cannot restore the service is never announced.

| Real processes: 6 hosts, 2 routers, 5 ms app, cap 1,000 | Load average | Fourth host's first response | p99 | Refused |
| --- | --- | --- | --- | --- |
| Before, five runs | 125–139 | 0.98, 1.60, 2.37, 2.54, 4.83 s | 0.43–2.6 s | 0 |
| After, three runs | 85–101 | 0.80, 0.88, 0.90 s | 45–114 ms | 0 |

The machine was shared and the load differed, so this table does not isolate the change. The simulated
refusals do.

## Slots

Each host of a spread may keep its open requests plus an equal part of the spare slots, recomputed every
500 ms. Fixed equal parts were rejected on paper: when the home already has many long streams, the parts
add up to more than is free, and every new request on the home would start a recall.
