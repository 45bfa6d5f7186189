# 752: An updated boot timeout had no effect

**Found by** the `deploys` tester. After `cirrus update --boot-timeout 60s`, `status` showed 60 s, and a boot of 8 s still failed after 4 s.

**Cause.** The timeout is not part of the snapshot's key, so the update kept the snapshot. A booted instance read its timeout from the boot plan in that snapshot.

**Fix.** The revision's record has the timeout, and the host passes it to the gate and the driver. A record of an earlier release has none, and keeps the plan's until the next deploy or update.

**Test.** `TestUpdatedBootTimeoutAppliesAndStatusShowsFailedStarts`.

**Cost.** About 8 bytes for each retained revision.
