# 1502: An upgraded host without the memory for a rebuild is never ready (open)

**Found** by reading the code, and shown only with a fake driver.

**Cause.** A build reserves an eighth of the service's memory limit, and `ErrNoCapacity` leaves its snapshot pending. After a change of the compatibility class, one pending snapshot makes the host fail `/readyz` and gain no home. It still takes requests.

**Open.** No fix was built. Ignoring that error would let a rolling upgrade proceed during a short lack of memory, and stop the replica that still has the snapshot. A limit on attempts would guess which shortage is permanent.

**Test.** `TestRebuildThatNeverHasMemoryDoesNotStayPending`, marked as a known bug.
