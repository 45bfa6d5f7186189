# 597: Growing a buffer killed a restored app at 57% of its limit

Found by the `snapshots` tester. Appending 100 bytes to a modified buffer of 280 MiB exceeded a limit of 512 MiB.

## Cause

Before an `mremap`, the guard copied the whole range and only then freed the old pages.

## Fix

It frees the source after every 2 MiB.

Test: `TestGrowthOfASavedBufferDoesNotDoubleItsMemory`.

## Cost

One injected call for every 2 MiB of a conversion.
