# The suite on two cores, without root, and under contention

## Problem

The tests must pass on two cores, but the whole suite had only run on 32. One failure in one run rejects a release.

## Runs

Other work kept the machine's disk busy throughout, and some compilations shared the cores of the fault suite.

| Run | Result |
| --- | --- |
| All but the fault suite, on 2 cores | Passed, in 38 minutes |
| The fault suite, on 2 cores | 4 scenarios failed. The ten that ran last, on a later commit, passed |
| 79 unit packages with `-race` | Passed |
| `scripts/test` as `nobody`, with empty caches and a minimal `PATH` | 96 packages passed and 2 failed. Each skipped test names what it lacks |
| 17 unit packages at once on 4 cores, with `GOMAXPROCS=8` | 4 failures in 853 runs |

## Causes

| Failure | Cause | Change |
| --- | --- | --- |
| `TestShortHostPausesCutNothing`: 502 `host_lost` after 10 s | Product. A boot extends a request's wait, but the first `LEASED` frame precedes that. The router kept 10 s, and then abandoned the request after a second of silence | The host repeats the frame. A direct test failed with the same 502 before |
| The same, for cloned services, in a CPU cgroup | Product. Starved wakes reached their deadline during a pause, so the host could not answer `wake_timeout` | The tolerated silence is half the wait timeout, and at least 1 s. 0 of 2 runs passed before, and 3 of 3 after, on a commit with other changes too |
| A crashed worker's body was complete | Product: [entry 471](471-races-in-finding-a-worker.md) | |
| Rust extensions were cloned | Product. Root's `PATH` had rustc 1.95, and other users get Debian's 1.63, whose libraries the detection missed | Both are detected |
| A connection went from r3 to r16 | Checker. A recovery took 89 s, in which r3 was pruned, and the move is documented | A move to a later revision is accepted once a revision ten above the pinned one may exist |
| The first request of a burst was returned | Test. A loop that stalls before its first round returns the oldest requests | The test requires 64 completed requests in place of the first |
| Silence was reported for a queued request | Test. The process stalled for about 1 s, and 0.5 s is a pause | The timeout is 4 s in place of 1 s |

For the first two rows, the router could instead ignore silence for every pending request. Requests on a paused host would then wait for the session's 20 s.
A fixed tolerance of 6 s would triple a deadline of 2 s. Putting the boot timeout in the service's record was rejected in entry 290.

By reading: the two overload scenarios confined their hosts to the same three CPUs, and could run at once. They now use opposite ends of the CPU list.

## Wrong guesses

- Directories such as `/tmp/cirrus-probe-*` looked like a leak. Completed runs left their `TMPDIR` empty, and a killed run left exactly such directories.
- A repeat of the pause scenario had 54 `host_lost`, which was blamed on a test loop that shared its cores. The next repeat had 182 without that loop.
  Both ran in a CPU cgroup, where the scheduler has no autogroups.

## Open

- `TestHostsAtFullCPU` failed on 2 cores in all three runs: with 6 violations, and with about 1,500 in a CPU cgroup. Later changes to overload handling are not included.
- `TestRandomFaults` failed on 2 cores in 3 of 5 runs: an instance without requests held a lock for 10 to 19 s, where 10 s are allowed. The cause is unverified.
  The suspect is a priority inversion: a deploy's boot holds the lock with a low CPU weight on saturated cores, while wakes wait for it.

## Duration of CI

`test/scenarios` (90 s) started only after 75 s, and ended the first phase alone. The clone and random scenarios take two minutes or more, and got their slots in arbitrary order.
Both kinds now start first. The gain on 32 cores has not been measured.

Not done: three CPUs per cluster in place of four, and running the reaper test (80 s) beside the other end-to-end tests. Both spend the slack that keeps tests reliable.
