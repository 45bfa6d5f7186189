# 840: Slow first requests on a busy host blocked all wakes

The `files` tester kept a host's two CPUs busy with 22 warm instances, and woke 16 services whose first request needs 1.2 s of CPU. Half of those requests timed out, and four trivial wakes of another project got 503. Release `2161006` answers all of them.

## Cause

The [lowered wake limit](562-burst-of-wakes-saturates-disk.md) restarted a wake's 2 s timeout at every starved sample, so a wake kept its slot for as long as anything starved it. The limit meanwhile fell to four, and no slot became free. Slow resumes had the same effect. So had boots, which keep their slot until they end.

## Fix

Starvation restarts the timeout only during the restore of a snapshot and the load of its working set, and not while the app's own code runs. A boot that is older than 2 s counts only against the full limit, as in `2161006`.

In the tester's scenario the four wakes took 0.02 s or less, and the 16 slow requests were answered. A burst like that of entry 562 (90 services of 24 MiB within 2 s, 2.7 cores, 150 MiB/s) gave 44 responses, 46 `no_capacity` and no `wake_timeout`, in one run. The load on twelve hosts was not repeated.

## Test

`TestSlowAppsOnABusyHostDoNotBlockOtherWakes` covers a first request, a boot and a resume. With six slow wakes, its last two cases passed without the fix, because too few wakes were sampled to lower the limit. It uses twelve.

## Cost

More slow first requests run at once. In the model, with 3 CPUs and 20 s of 40 wakes per second that need 1.2 s each, the slowest response rose from 13 s to 23 s, while `wake_timeout` fell from 32 to 17. With 0.3 s each, the responses fell from 141 to 121.
