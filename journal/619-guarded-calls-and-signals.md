# 619: Calls that the guard serves can fail with `EINTR` (open)

It was among the developers' known bugs. With a timer of 0.2 ms, Python's `os.sched_getaffinity` raises `InterruptedError`.

## Cause

A seccomp notification is interruptible until the host has received it, and no flag changes that.

## Fix

None. Forcing `SA_RESTART` on an app's handlers would keep its own blocking calls from returning. Without the interception, restored memory and CPU time would be wrong.

A patch of September 2026 proposes `SECCOMP_FILTER_FLAG_RESTART_BEFORE_RECV`, which would fix this and [792](792-interrupted-exit.md). Linux 7.3 rejects its bit with `EINVAL`, so Cirrus does not set it.

Test: `TestSignalDoesNotInterruptAGuardedCall`, marked as a known bug.

## Cost

None.
