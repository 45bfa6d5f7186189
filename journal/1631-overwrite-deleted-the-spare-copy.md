# 1631: A renewal on a full disk deleted the spare copy

**Found by** the `renewals` tester, as a regression of [1540](1540-full-disk-blocked-certificate-renewal.md). A node renewed its certificate on a full disk. Two scrub intervals after the disk had space again, one flipped bit in `tls/node.pem` kept the node from starting.

**Cause.** `OverwriteText` deleted the spare copy, and the scrubber finds files only through their spare copies.

**Fix.** It truncates the spare copy instead, and the scrubber rewrites it once there is space. That also applies to the list of controllers in [917](917-full-disk-blocked-a-move.md).

**Test.** `TestScrubberRewritesTheSpareCopyAfterAnOverwrite` fails without the fix.

**Cost.** While the disk stays full, the scrubber logs a failed repair each minute.
