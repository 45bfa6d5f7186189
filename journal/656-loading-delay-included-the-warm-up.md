# 656: Each boot waited as long as the deploy's warm-up

**Found by** the `files` tester. An app with a periodic timer and a warm-up of 10 s took 17 s for each boot.

**Cause.** The delay of [638](638-request-before-a-loading-timer.md) counted all time from readiness to the checkpoint, after which a periodic timer always fires soon.

**Fix.** Only I/O within 3 s of readiness counts, so the delay is at most 4.5 s.

**Test.** `TestLongWarmUpDelaysNoBoot`.

**Cost.** None. A periodic timer that reads a file within those 3 s still delays each boot, unless the app has a readiness path.
