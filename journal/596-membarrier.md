# 596: A resumed .NET app aborted at its first collection

Found by the `snapshots` tester, in 9 of 9 wakes. `membarrier` failed with `EPERM`.

## Cause

The registration belongs to the address space, and was neither saved nor refused.

## Fix

The checkpoint queries the registrations, or before Linux 6.3 tries each private command. The restore repeats them before it creates threads.

Test: the case `kernel_settings` of `TestStateSurvivesRestore`.

## Cost

One more injected call for each process.
