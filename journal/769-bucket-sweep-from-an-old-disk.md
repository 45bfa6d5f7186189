# 769: A start from an old disk deleted artifacts from the bucket

The `operator` tester started the only controller from an old disk, 2 s before the other nodes. The rollback was detected and the current disk was put back, but the objects of all later deploys were gone.

## Cause

A controller without absent peers starts without the recorders' evidence. Its first pass of garbage collection ran at once, and deleted every object whose storage ID the old store lacked.

## Fix

A sweep of the bucket needs a read quorum of the recorders that answers, with their late evidence checked. The first such confirmation must also be one `--garbage-retention` old, because a rollback of several controllers together is revealed only by the nodes' feeds. A minimum age alone would only postpone the loss.

A rollback that no node can prove is not covered: the cluster then continues from the old store.

## Test

`TestControllerWithOldDiskDeletesNothingInBucket`

## Cost

Unused objects stay for up to two more retention periods after a controller's start, and while the recorders are down.
