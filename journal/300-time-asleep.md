# 300: Time asleep counts

## Problem

Monotonic clocks continued from the checkpoint. Go's `time.Now().After(expiry)` accepted an expired token, and no timer
fired for the time asleep. A plain jump has its own faults: gunicorn 25 kills its workers, a timer thread races with the
first request, and a fixed-rate task replays every tick.

## Design

The offset of the time namespace includes the wall-clock time since the checkpoint, or zero if that is negative. Timerfds
and POSIX timers are stored as deadlines. `ITIMER_REAL` has no absolute form, and the stub cannot divide, so it selects boot.

Each part was removed by itself, and `TestTimeAsleep` run once (a jump of 6 h, 10 wakes for each app):

| Removed | Apps that then fail |
| --- | --- |
| `EINTR` for relative timeouts | Go serves an expired entry; gunicorn 25.3 and the Python supervisor lose a process in the sleep trial |
| Parents resume after children | gunicorn 25.3 and the Python supervisor lose a process in the sleep trial |
| The request waits for timer threads | Go, Java and both Python apps serve an expired entry. Node is right |

### When is a stage finished?

| Option | Result |
| --- | --- |
| A fixed 100 ms, as in the prototype | Not built. It delays a parent that serves requests, and is too short on a saturated host |
| The stub polls `/proc` | Not built. It has no string handling, and cannot hold the request |
| Hold only the accepting thread | Not built. In Go, any thread may poll the network |
| The host scans thread states twice | Java served an expired entry in one of two runs, at a load average near 40 |
| Two scans with equal context switch counts, and an idle guard | Chosen. No failure since, including two runs on 2 cores at a load average of 200 |

The likely cause of that failure, which I did not isolate: a new JVM thread calls `sched_getaffinity`, which the guard
answers, and a thread that waits for the guard is in state `S`. The bound is CPU time for each thread, because a bound on elapsed
time alone would let requests through exactly when the host is saturated.

### Which apps wait?

At first every thread with a timeout counted, apart from the event loop that also accepts, and Go's sysmon. Express then waited
too: Node's delayed task scheduler has a timeout, though it runs no JavaScript. It is now exempt, as is a supervisor that does not
accept. Of the six real apps, only Java holds its first request.

### Missed ticks

A trial jumps 50 years, without egress. CPU time alone is the wrong signal: a Node or Python catch-up loop sleeps between
ticks. So the trial also counts voluntary context switches, and compares a busy app with a trial without a jump. No namespace
moves the wall clock, which `java.util.Timer` uses, so fixed-rate tasks are also looked up in the JVM's heap. Other loops on
the wall clock remain undetected.

## Cost

Median first byte of `GET /` in ms, 21 wakes for each figure, three alternating runs. One image for each app of `bench/realapps`, in
the page cache; sizes were not recorded. The 32-core machine had a load average of 50 to 130, so only large differences mean anything.

| App | Before | After, no sleep | After, 6 h asleep |
| --- | --- | --- | --- |
| Express | 10.3, 9.0, 9.1 | 14.1, 8.0, 9.7 | 44.5, 16.0, 17.3 |
| Next.js | 173, 126, 101 | 237, 118, 122 | 264, 159, 174 |
| FastAPI | 6.8, 6.6, 6.0 | 11.1, 7.5, 6.8 | 9.7, 8.3, 6.6 |
| Django | 11.6, 10.7, 9.1 | 13.9, 13.9, 9.9 | 13.7, 14.5, 10.1 |
| Java | 41, 41, 37 | 63, 55, 35 | 71, 61, 42 |
| Go | 3.6, 3.6, 3.7 | 3.9, 3.3, 3.6 | 3.8, 3.5, 3.3 |

Node's loss is V8's memory reducer, whose timer now fires before the first request instead of 8 s after it. Express after 6 h,
two runs: 23.9 and 23.5 ms by default; 9.9 and 10.4 with `--no-memory-reducer`, which `NODE_OPTIONS` refuses; 11.8 and 11.5 with
a preloaded `v8.setFlagsFromString("--no-memory-reducer-for-small-heaps")`. Neither is applied here: their cost in memory is unmeasured.

The working set is still recorded without a jump. With one, that collection would add the heap to it, and the app's timers
would run early in a trial that may have egress.
