# 221: Cap changes and traffic splits under faults

## Problem

The fault load never changed a cap or split traffic, and the checker assumed a constant cap and rising revisions.

## The rule

A change may be in force from the start of its call until the acknowledgement of the next. A request may be admitted up to the highest such cap between its start and
its delivery, and refused from the lowest. A connection may reach the revisions of any such change. Open requests are compared with the cap only when one is added,
since a lower cap closes nothing.

The test passes its changes to the checker directly. A new kind of operation in the load generator would also serve runs on separate machines, but it needs a new
history format and rules for overlapping and unacknowledged changes. It was not built.

## Can the scenario fail?

Three defects were compiled in with an overlay, and the home was partitioned from all but the routers. Each cell is one run. The defects are not in the suite, to save its time.

| Defect | First scenario | With an immediate commit | Also with uneven demand |
| --- | --- | --- | --- |
| Acknowledgement before the push | **Missed** | 166 stale revisions, 86 over-admissions | 122 and 55 |
| A lower cap voids no grant | 19 over-admissions | **Missed** | 1 |
| Routers report nothing open on a fenced host | 73 over-admissions | 80 | 71 |

- The first scenario's split added revisions. Such a call first asks every replica for the snapshot, so it was committed only after the fence, and no host ever had a stale cap.
  The split during the fault now only removes a revision.
- All four services were saturated, and so had probably recalled the grants that the second defect keeps. Demand is now uneven. One violation is still a weak detection.

The product showed no violation in nine runs: a kill, a pause and a partition for each of the three versions.

## Unexplained

In one run, before any fault, three of four concurrent deploys took 23, 23 and 32 s instead of about 0.2 s. The machine's load average rose from 180 to 440 in that time.
The run passed, so its logs were removed. It did not recur.
