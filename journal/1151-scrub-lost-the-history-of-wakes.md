# 1151: A scrub lost the history of a snapshot's wakes

**Found by** repeated runs of the suite. `TestWakesWaitAfterAFirstResponseWithStatus503` once got status 503 from two boots in a row.

**Cause.** The scrubber replaces the opened snapshot of a sleeping service with a fresh one, in passes that start 10 s apart on a small host.
The count of first responses with status 503 was a field of the replaced value, so the next wake again preceded the app's loading.
The measured loading delay, the mark of a timer without a reply and the size of the last load were lost too.
The cause was found by reading. The two boots fell 100 s after the host's start, when a pass was due.

**Fix.** `Store.Scrub` lets the fresh snapshot copy these values.

**Test.** `TestScrubKeepsTheHistoryOfWakes` and `TestCopyHistoryKeepsTheResultsOfWakes`.

**Cost.** The delay after a status 503 no longer ends by accident at the next scrub.
