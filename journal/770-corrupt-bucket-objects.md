# 770: A deploy was acknowledged on a corrupt bucket object

The `operator` tester overwrote an object with zeros and deployed the same files. The deploy uploaded nothing and succeeded, a new host could not start the service, and no later upload repaired it.

## Cause

`FindMissingBlobs` and `Bucket.Put` trusted a listed key, and the server-side copy spread the object to new artifacts.

## Fix

Both read and verify the object. A blob with only corrupt copies counts as missing, so the client uploads it, and `Put` overwrites the artifact's object. Nothing is deleted, because the fault may be in one read of the only copy. Remembering corrupt keys would save a read, but behind a load balancer another controller answers the next call. A read now also has a size limit.

## Test

`TestDeployReplacesCorruptObjectsInBucket`

## Cost

A deploy downloads its artifact from the bucket once, and unchanged blobs that the controller has not cached twice. The time was not measured.
