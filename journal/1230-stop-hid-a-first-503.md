# 1230: An instance's end could hide its first 503

**Found by** a reading of the code. It was reproduced only in a unit test.

**Cause.** `monitorHealth` selects between the first response, the stop and the exit. If several were ready, it could return without recording the response. Later boots then did not wait for the app's loading.

**Fix.** It reads a pending first response before it returns.

**Test.** `TestFirstUnavailableResponseIsRecordedDespiteAStop`.

**Cost.** None.
