# 858: Slow after-restore hooks on a busy host blocked all wakes

Left by [840](840-slow-apps-block-all-wakes.md). The `replay` tester kept two CPUs busy with 22 instances, and woke eight clones whose after-restore hook needs 1.2 s of CPU. Four trivial wakes of another project got 503. Release `2161006` answers them.

## Cause

The gate took every `Restoring` clone for the platform's own work, whose starvation restarts the 2 s timeout of its wake slot. The hook runs in that state too, so it kept its slot for up to 30 s.

## Fix

The driver's CPU sample says whether the app has started. From then on starvation does not restart the timeout.
That alone failed the model test: each slow hook then got a second instance, which took the freed slot. Now no second instance starts beside an app that was starved when its timeout passed.
In the tester's scenario the four wakes took 0.02 s, in one run.

## Test

`TestSlowAppsOnABusyHostDoNotBlockOtherWakes/hook`, and `TestCPUUsageIsReadableUntilTheExit` for the driver's report.

## Cost

A hook that is starved at that moment and then hangs is replaced only after the restore timeout.
