# 373: What runtimes do at a wake

All figures are medians of 11 wakes through the driver, with one warmed-up image per row, read from disk with a learned working set, after a
simulated sleep of 6 h. The 32 cores had a load average of 60 to 250, so CPU times mean more than latencies. CPU is that of the sandbox.

## V8's memory reducer

| App | Setting | Response, ms | CPU in the first second, ms | Loaded, MB |
| --- | --- | --- | --- | --- |
| Express | Default, two runs | 24.5, 17.0 | 134, 200 | 16, 15 |
| | Preload of `--no-memory-reducer-for-small-heaps` | 22.2 | 22 | 15 |
| | `--no-memory-reducer` as an argument | 9.2 | 12 | 5 |
| Next.js | Default, two runs | 60.3, 38.0 | 468, 483 | 44, 42 |
| | That preload | 41.1 | 308 | 34 |
| | Preload of both flags | 35.3 | 406 | 32 |
| | The argument | 22.8 | 33 | 20 |

A full collection during the boot arms the reducer whatever a preload sets. Only an argument helps, and `npm start` hides the command
line, so a wrapper in `PATH` adds it. It is an `env -S` line, since a shell may drop variables with a dot in their name.

Anonymous memory after 1,500 requests and 20 s idle, one run: Express 20 MB against 13, Next.js 37 against 36. Right after a wake it is
lower: 2 MB against 9, and 5 against 28. Waiting for the reducer before the snapshot would add 8 s to each deploy.

## Java's hold

The hold is mostly real work: the JDK server's timer task runs for the first time (8 ms of CPU), and makes C1 compile (10 ms).
Commit bf1f778 stopped waiting for compiler threads: 55-62 ms against 60-76, three runs each. I reverted it when `TestTimeAsleep`
served an expired entry, in 3 of 40 runs. That was a wrong guess: 3 of 48 runs failed without it too. My second guess, a FUSE request that looks like
an idle sleep, never appeared in `wchan`. But 3 of about 700 wakes were released while a thread in state `S` had a `wchan` of 0, and so was still on a run queue.
Such a thread may have been preempted before it started its expired timer, and now counts as busy. None of 80 runs failed afterwards, at a lower load, so the
cause is probable and not proven.
The exemption stays out, because a timer thread can wait for a compiler's lock, and its gain was within the noise.

## Python's finalization

SIGTERM costs FastAPI 157 ms of CPU, and Django with two workers 335-478. Skipping it needs code in the app, and `os._exit` or
`gc.freeze` would skip destructors that flush data. It is unchanged. A suspended instance does not pay it.

## `GOMAXPROCS` on one core

A whole cluster on one core, 200 wakes of the Go app, three runs. Without the extra P, a loop must never wait in a raw system call.

| Version | p50, ms | Host CPU per cycle, ms |
| --- | --- | --- |
| Raised | 9.1, 9.1, 9.4 | 8.8, 9.1, 9.2 |
| Not raised | 9.3, 9.6, 9.4 | 8.1, 8.2, 8.3 |

Latency did not improve, so it stays raised.
