# 1002: The resume of a booted app reserved no memory

**Found by** the `audit` tester. An app with a heap of 250 MiB was resumed with about 170 MiB above the reserve.

**Cause.** The manifest of a booted instance had no `FootprintBytes`. Copying the boot plan's value would miss the build's own instance, which boots before the measurement, and any growth.

**Fix.** Each suspension measures the footprint, and keeps the largest value.

**Test.** `TestResumeOfABootedInstanceIsChargedItsFootprint`.

**Cost.** One read of `smaps_rollup` for each process at a suspension, not measured. On a nearly full host, a wake that would have resumed goes elsewhere or gets `no_capacity`.
