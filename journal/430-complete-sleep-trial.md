# A sleep trial that sees the wall clock and later timers

## Problem

The deploy's trial (300, 383) missed loops on the wall clock, timers that a request starts, apps that the deploy could not save,
and apps that are never idle. Each replayed its missed ticks at every wake.

## Options

| Option | Verdict |
| --- | --- |
| Observe real wakes | Not built. Ten minutes of a 1 s timer are 600 ticks, which can take less CPU time than the request. The evidence also comes after the harm |
| Offset the wall clock in the time namespace | Linux has no such offset |
| `LD_PRELOAD` | Not built. It must be present at boot, and Go bypasses it |
| **Patch the trial's private copy of the vDSO** | Chosen. Three functions jump to code that makes the system call and adds 50 years. Only the trial's stub is modified |
| A trial at every suspension | Not built. It adds a restore to every cycle |
| **A trial after 10 s asleep, if the instance's age has doubled or an hour has passed** | Chosen. A busy service pays a logarithmic number of trials, and a wake cancels one without waiting |

File times stay real, and a supervisor that compares them with the clock would kill its workers. So a trial that loses a process
is repeated with only the monotonic clocks moved. I expected that of gunicorn 20, and did not test without the repetition.
An app that is busy with and without the sleep is now judged by CPU time; no test covers that branch.

Journal 383 rejected a second restore of a single-use image. The copy gets no request and no signal, its relay discards
everything, and its log and files are dropped, so nothing that it does can be seen twice.

## Result

Three wall-clock functions and a timer started by a request are tests. On a development cluster, a Node app whose request starts a
100 ms loop on `Date.now()` was stopped 12 s after it went idle, and its next wake booted. All 24 services of the compatibility suite keep their modes.

## Not detected

- A loop that stops or backs off when its query fails looks like a timer that retries. Only the real peer could tell them apart.
- A kernel wait for an absolute wall-clock time does not end early. So the search of the JVM's heap stays.
- Sleeps of under 10 s get no trial. Neither do those that end before the next trial is due, at most an hour after the last.
- Only the home remembers the verdict, until it restarts.
