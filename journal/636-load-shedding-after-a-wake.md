# 636: Load-shedding middleware refused requests after each wake

**Found by** a tester who reproduced the limits that the journal had recorded. `toobusy-js` with status 429, or only under `/api`, refused requests for seconds.

**Cause.** The trial probed one unrouted path, and only for status 503.

**Fix.** It compares any failure with the baseline, also on `/` or the first configured path, and the baseline's wall clock omits the real time since the checkpoint. No probe reaches every route, so the deploy also
searches Node's memory for three such packages. The first search missed `toobusy-js`, whose source V8 stores as UTF-16.

**Open:** an app's own monitor on other routes. A warm-up path under those routes makes the trial find it.

**Test.** `TestAppThatTakesSleepForOverloadIsNotRestored`, and `TestOwnMonitorOnOtherRoutesIsFound`, which is expected to fail.

**Cost.** Apps with those packages boot at every wake. A deploy takes a second longer if `/` needs the network.
