# 615: Further settings were neither saved nor refused

A review of [596](596-membarrier.md) found them in the code.

## Cause

The checkpoint had only a deny list, and the restore ignored the failure of some steps.

## Fix

Timer slack and `PR_SET_THP_DISABLE` are restored. `PR_SET_MDWE`, NUMA policies and unknown `VmFlags` are refused, and so is a datagram socket whose peer's path no longer leads to a socket. On a host with a lower hard limit, the soft limit is still restored.

Test: `kernel_settings` of `TestStateSurvivesRestore`, `relative_datagram_peer` of `TestUnsupportedStateIsNamed`, `TestUnsupportedStateOfOptionalKernelFeaturesIsNamed` and `TestSoftLimitIsRestoredOnAHostWithALowerHardLimit`.

## Cost

Two injected calls for each thread. A kernel with a new flag on ordinary memory makes apps boot until the flag is listed.
