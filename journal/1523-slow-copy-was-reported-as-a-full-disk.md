# 1523: A slow copy was reported as a full disk

**Found by** reading the fix of [1222](1222-one-full-disk-blocks-a-removal.md), and reproduced with four hosts. 13 s after a full host had got space, it was still booting an app. `cirrus node remove` of another host ended in 0.5 s and left two copies.

**Cause.** A host updated `LacksDiskSpace` only at the end of a pass over its joining shards, so the report lasted for the whole copy.

**Fix.** The host withdraws the report once the next pass has run for 5 s. The same removal then waited 15.5 s for the third copy.

**Test.** `TestSlowCopyAfterAFullDiskIsNotReportedAsAFullDisk`.

**Cost.** The report can still be 10 s old, plus one renewal. A full host whose passes take more than 5 s causes two store writes for each.
