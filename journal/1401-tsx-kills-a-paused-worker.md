# 1401: tsx killed a worker that the host had paused

**Found by** the `signals` tester, as a regression of [1140](1140-host-signal-interrupts-a-worker.md). Under CPU load, 49 of 176 workers below `tsx` lost their flush, against 5 before.

**Cause.** `tsx` kills a child that does not confirm a forwarded signal within 30 ms. The host paused the child and polled for that signal.

**Fix.** `selectPausableWorkers` omits every handler above or below another one. The second pause, which waited for a launcher to forward the host's signal, is removed. It had the same risk, and cost a worker whose launcher does not forward a sixteenth of its time.

**Rejected.** Faster polling or another order of resumes only narrows the race.

**Test.** `TestWorkerBelowALauncherIsNotPaused`.

**Cost.** The second SIGTERM from a worker's own launcher is a [known issue](../docs/known-issues.md) again. A single worker that an EXIT trap signals still gets only one.
