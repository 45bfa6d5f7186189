# 1072: A stop did not reserve a heap that had grown over several wakes

**Found by** the `reservations` tester, as a gap of [1020](1020-mass-stop-exhausts-host-memory.md). On a host with 768 MiB, 8 services each allocated 20 MiB in each of six wakes. When their database closed its connections, 2 flushed, and the OOM killer ended another service's stream.

**Cause.** The footprint was that of the largest single wake, because `measureFootprint` omits the pages that are only in the image.

**Fix.** A resume without requests reserves the writable memory of its image, if that is larger. A single stop still requires only the footprint to start. Wakes and [urgent stops](1070-successor-overtook-queued-stop.md) reserve the footprint. All 8 then flushed, and the stream stayed open.

**Test.** `TestResumeForAStopReservesTheHeapOfSeveralWakes`.

**Cost.** Each suspension decodes its saved state once more, which was not measured. While such an instance stops, wakes cannot use its larger reservation.
