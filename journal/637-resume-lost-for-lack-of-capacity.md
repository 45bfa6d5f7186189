# 637: A lack of capacity during a resume lost the instance

**Found by** the `core` tester, with an instance at its process limit.

**Cause.** The host retries after `ErrNoCapacity`, but the driver had already consumed the image's key.

**Fix.** If the app has not run and no kept connection was taken, the key is put back. Otherwise the error is no longer reported as one that a retry can overcome.

**Test.** `TestResumeCanBeRepeatedAfterALackOfCapacity`.

**Cost.** None.
