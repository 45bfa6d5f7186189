# 1522: `cirrus node drain --cancel` missed a waiting drain

**Found by** reading, and reproduced with two hosts, one with a full disk. While `cirrus node drain` waited for a copy, `--cancel` printed "is in service". Once the disk had space, the host drained.

**Cause.** A drain or removal that waits for a copy has stored nothing, so the cancellation had nothing to undo.

**Fix.** A cancellation writes the node's record in the table `DrainCancellations`. A waiting call on any controller fails if that write follows its start, and its transaction is conditional on the record.

**Test.** `TestCancellationEndsTheWaitForACopy`.

**Cost.** One store write for each cancellation. A controller of an earlier release ignores the table. If its controller fails, the waiting command repeats its call, which missed a cancellation from before the repetition until [1640](1640-repeated-removal-overrode-its-cancellation.md).
