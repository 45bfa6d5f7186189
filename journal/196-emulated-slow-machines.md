# 196: Emulated slow machines

## Problem

Three failures of [721 machines](180-721-machines.md) did not reproduce on one, so their fixes were guesses. Hosts that merely share CPUs are too fast: a flooded home borrows its neighbors' time.

| Option | Result |
| --- | --- |
| A build that wastes CPU on each read | Tried in 193. It tests another binary, and refused nothing |
| A CPU quota for each host | Not tried: under cgroups v1 no instance could have a larger one |
| **A cgroup for each host with a busy loop at idle priority** | Each host gets a fixed share. The loop's time is the idle time in the host's own `/proc/stat` |

## Results

| Scenario | `5381880` | `f1c3041` | `7c675c7` |
| --- | --- | --- | --- |
| `SuddenLoad`, refusals | 1,028 | 676, 1,611, 7 | 0, 0, 0, alternating with `f1c3041` |
| `Starved`, cut streams of 192 | 192, 96, 155 | 0 in a draft | 0 |
| `BusiestService`, its failures other than `host_lost` | 12,862; another run did not end in 120 s | Did not end in 130 s on Linux 6.18 | 0 on Linux 7.3. On 6.18: 0, and two runs did not end |

So the guessed fixes had not cured the sudden load. The busiest service collapsed only at 1/12 of a CPU per host, not at 1/6 ([206](206-wide-spreads-under-faults.md)).
It did so during the ramp, while the real collapse began when the lost hosts became suspect. The causes may differ.

At `7c675c7`, `Faults/home` on Linux 7.3 had p99.9 325 ms after the power loss, and 144 of 143,893 requests got `host_lost` in the partition.

## The shared kernel

A starved host can hold a lock of the whole kernel. On Linux 6.18, four of six runs of the two fault scenarios did not end in 130 s, and the other two had up to 0.8% `wake_timeout`.
`BusiestService` also had about 1% `no_capacity` there, of other services. I suspected the CPU weight of [197](197-flood-neighbors.md). But `f1c3041` hung too, and in both versions
the blocked threads were in `register_nexthop_notifier`, `rtnl_newlink` and `kernfs_dop_revalidate`. That pair of runs also had much steal.

## The third soak

A soak at `037da0d` ran beside these experiments, which was a mistake. It cut no stream in 28,864 deploys and 360 router crashes, and controllers stayed at 155 to 173 MB from minute 35.
But 8,071 of 403,241 requests through the stable router and 2 deploys failed, nearly all with `wake_timeout`. In the one stall examined, a second cluster's restores failed in the same 10 ms.
23 minutes at `7c675c7` without the emulation, beside the test suite, had no failure in 76,055 requests and 5,503 deploys.
