# 800: The checker asserted no failover time

Found by a review of the fault suite. A failed host excused every refusal for 53 s, although the guarantees free its unused slots after about 9 s and the rest after 38 s. Any process younger than 60 s was exempt from promise 5, and services with a broker were deleted before processes and leases were counted.

## Fix

Each bound is a duration from the guarantees plus 5 s. No earlier rule changed.

| Rule | Bound | Applies |
| --- | --- | --- |
| Only requests that may be open on a failed host keep slots | 9 + 5 s | Until the repair, if that host is the run's only fault |
| Failed hosts keep no slot | 38 + 5 s | Until the repair, without a partition or a controller fault |
| A failed router keeps no lease | 0, 7 or 21 s, + 5 s | `TestFailedRouterLosesItsLeases` |
| An idle service runs a process only to stop a suspended instance | 1 s + the shutdown timeout + 5 s | Except within 60 s of a fault or the start, when hosts rebuild snapshots |
| A request that was recorded as not connected reached no app | | Always |

The testbed now counts processes and leases before it deletes any service.

Tests: `TestRefusalsEndWithinTheFailoverTime`, `TestIdleServiceRunsOnlyAStopOrABoot` and a case of `TestEachRule`.

## Not tightened

- The 9 s rule after any other fault. A router that has restarted cannot count its requests for 46 s, and one that was cloned may never.
- The time after a repair, and partitions. The guarantees state no duration for them.
- A router's release time in the checker. It is not told how a router failed, and one that is only cut off from its clients keeps its leases.
- Failed deploys. The guarantees promise no deploy during a fault.

The first version of the 9 s rule did not apply in `TestHomeGoesSilent`, which recorded a pause of no router as a second fault.
