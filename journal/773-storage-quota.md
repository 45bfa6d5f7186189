# 773: The storage quota covered one controller's disk

The `deploys` tester deployed 242 MiB under a quota of 100 MiB, through a load balancer in front of three controllers.

## Cause

Only an upload was checked, against the disk that received it. The deploy then copied all blobs to every controller.

With a bucket there were two more gaps. An artifact counts at its full size, but only its compressed blobs were checked, one at a time. And the project's size was the maximum of bucket and disk, which ignored artifacts from before the bucket.

## Fix

Each controller checks the quota while it copies an artifact that is not yet durable, so the artifact must fit on a majority. With a bucket, the deploy reserves the artifact's full size, and the blobs of earlier artifacts on the disk are added. The sum of bucket and disk would count the cache twice. Repairs, and deploys of a stored artifact, are not checked.

Different artifacts that are deployed at the same moment through different controllers could still exceed the quota together; entry 755 fixes that.

## Tests

`TestStorageQuotaCoversUploadsToAllControllers`, `TestStorageQuotaCoversArtifactsOnDiskAndInBucket`

## Cost

With a bucket, the deploy that would cross the quota is refused, where the next one was before.
