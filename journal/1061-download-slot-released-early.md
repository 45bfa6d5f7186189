# 1061: Stalled downloads exceeded their limit

**Found by** the `recovery` tester. 20 s after three downloading hosts were cut off, the controller held 169 blobs in 688 MiB.

**Cause.** Since entry 913, a slot was released when the call's context ended. That context has the host's timeout, and the handler was still blocked in its write.

**Fix.** The slot is released when the handler returns. Entry 1060 bounds that time.

**Test.** `TestDownloadKeepsItsSlotAfterItsContextEnds`.

**Cost.** None is known.
