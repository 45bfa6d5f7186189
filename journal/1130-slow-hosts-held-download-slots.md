# 1130: Two slow hosts held every download slot

**Found by** reading the code of [1060](1060-silent-host-held-download-slots.md). Beside two hosts at 8 Mbit/s that downloaded three apps of 40 MiB, a fast host got a tiny app's files after 18.6 s.

**Cause.** A host could hold 16 of the 32 slots for local blobs, and all of those for remote ones.

**Fix.** In both pools, a host gets a slot only while more than three are free for each that it holds. The fast host now has the files after 0.1 s.

**Test.** `TestSlowHostsCannotTakeEverySlot`.

**Cost.** A host downloads at most 8 blobs from a pool at once, as one artifact already did. Ten or more slow hosts can still exhaust a pool. The next free slot then goes to a host that has none.
