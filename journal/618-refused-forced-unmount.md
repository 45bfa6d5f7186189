# 618: Without root, older kernels never aborted the FUSE connection

The developers had left the case untested.

## Cause

Those kernels refuse `MNT_FORCE` in a user namespace, and the error was ignored. Instances of a dead or paused host could then be unkillable.

## Fix

The host tests the permission at its start. Without it, the abort uses `fusectl`; without that too, the host does not use FUSE.

Test: `TestKernelThatRefusesAForcedUnmount`, which imitates such a kernel with a seccomp filter. No older kernel was run.

## Cost

A host with neither has slower wakes.
