# 645: A host serves a corrupt app file until the scrub repairs it

**Found by** a tester who reproduced the limits that the journal had recorded. After one bit of an extracted file was changed, the app served it with status 200 for 12 s.

**Cause.** Instances read the extracted artifact directly, and nothing verifies a read.

**Open.** No fix was attempted, for lack of time. Only a check at each read closes the gap: fs-verity, which the tested kernel lacks, a FUSE layer with a hash for each
chunk, or a checksumming filesystem such as Btrfs or ZFS under the data directory. A verification at each wake would protect no running instance.

**Test.** `TestInstanceCannotReadACorruptAppFile`, which is expected to fail.
