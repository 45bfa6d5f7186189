# 1701. No guesses about sleeping and loading threads

**Problem.** Four mechanisms tried to know whether an idle-looking app had unfinished work.

| Mechanism | Guess | Failure |
| --- | --- | --- |
| Step observer | A sleep that is shorter than the saved one is a step of an overdue task | A poller that starts after the save looks the same. Streamlit's wakes took 3.1 to 3.3 s after each browser visit, instead of 67 ms |
| Loading trial | A timer that starts I/O within 3 s belongs to the boot | It missed later timers and those without I/O, and delayed every boot of an app that polls |
| Delay after a 503 | A first response with 503 came too early | One 503 delayed each later boot of an app with any periodic timer by 5 s |
| 503 probe | An app that answers `/` with 503 is loading | It missed other routes, and cost up to four boots per deploy |

**No sound rule exists.** A thread that sleeps within a task is in the same kernel state as an idle poller. Stopping the clocks during the sleep makes every expiry stale instead.
Journals 635 and 638 added signatures case by case, and each had a counterexample.

**Choice.** Delete all four. A sleep is a pause that all clocks count, the first request waits up to 3 s for work that the host can observe, and readiness is the listener or the readiness path.
What comes back also happens to a paused container behind nginx, which `TestFirstRequestOvertakesASleepingTaskAsInAPausedProcess` and `TestLoadingAppGetsItsFirstRequestAsBehindNginx` check.

One case surprised us: an app that runs a query of 3.5 s after `listen()`. The build takes a reply that slow for a long poll, so boots do not wait for it, and only the 503 probe had hidden that. It now needs a readiness path.

**The probe of the listener** waited for the app to close its connection, which Hypercorn does only after 5 s. A process that holds the connection proves the accept as well, so the host now also checks for that every 50 ms.

**Supervisors.** The sleep trial excused any lost process if some process had gunicorn's heartbeat file, because file times do not follow the trial's wall clock. It now excuses only processes that have such a file.
We considered requiring that the file is being updated. Uvicorn's workers update it by the wall clock, which the second trial leaves unchanged, so that would refuse them.

In that trial gunicorn 20 replaces its workers forever, and the CPU time of those that have exited does not count, so the trial ran until its timeout of 30 s. It now ends 2 s after the wake if a process is lost.
The deploy of a Flask app with two workers went from 32 s to 4.6 s (one run each, on a loaded machine; 16 s with 298e2f1f).

**A cover that we removed by accident.** The step observer also noticed a running thread. Without it, a wake took a short wait for the restore as proof that no timer still computed, although the waiting goroutine may itself have started late.
That is the likely reason why, under load, one first request in six overtook a computation of 200 ms. The wake now also checks for a running thread once the instance is older than 80 ms.

**What has no fix.**

| Case | Why |
| --- | --- |
| A supervisor aborts workers after a save that the app outlives | A save must stop every thread, and a worker that counts ticks cannot report before its supervisor checks. So a save is aborted after 20 s, below gunicorn's default of 30 s. The save for clones has no limit, because an abort would fail the deploy of a large app |
| An app's own event loop monitor refuses requests on routes that no probe reaches | No finite set of probes reaches every route, and the monitor is right: the loop did stall. It fires after `docker unpause` too |
| `ProcessHandle.info()` is empty in a class that loads after a restore | The JDK compares the start time in `/proc` with a cached one, and the kernel cannot set a start time. Zero matches in every call but this one. CRIU has the same limit |
