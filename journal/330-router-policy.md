# One queue and one window in the router

The router had a throttle, a trend detector, rounds with a shared retry limit, lag probes and slow-host rules, with about 30 constants.
The trend detector needed a growing queue, which client timeouts prevent, so goodput fell to 5 of 84 requests/s. `router/policy` replaces them all.
Figures are simulated unless stated: one-core hosts, 36 to 48 routers, Poisson arrivals.

## What each rule gains by itself

Seed 1, with two choices. The overload is a 20 ms app at three times the capacity of 6 hosts.

| Rule removed | With | Without |
| --- | --- | --- |
| Refusal after the overload flag | 101% goodput at p99 175 ms | 1 s timeouts: 82% at p99 997 ms. 60 s: p99 5.9 s and growing |
| Avoiding a zone after a silence | p99 49 → 76 ms at 2% loss | 218 ms |
| Latency in the choice | p99 49 → 88 ms with a zone at quarter speed | 161 ms |
| The window; its pause | 101% | 100% |

The last row is no evidence against them. They save the host process's CPU, which the simulator does not charge.

## Where the model was not enough

- **A restoring request leaves the window.** In the model it stays. Then four requests to a booting preview would block the warm revision for 30 s.
- **A deferred lease occupies the window** for up to 100 ms. Deferral is allowed only while at most half is in use, so a steady load grows the window until every lease is deferred again.
- **A 429 refuses only queued requests that were never sent.** The first version included returned ones, which had themselves filled the cap: cap + 1 requests gave 210 refusals at cap 1,000.
- **Returned attempts count as backlog.** With 48 routers, 5 hosts and a minimum window of one, 240 requests circulate through hosts while the queues are nearly empty.
  The home saw no wait and set no flag. Cluster goodput with 1 s timeouts was 78-93% (3 seeds), and refusals had p99 1.1-2.1 s with 60 s timeouts. After: 94-100% (4 seeds), and 105 ms in three of them, 608 ms in one.
- **Three neighbors, not two random hosts.** p99 with a slow zone, from about 50 ms:

| Choice | p99 (ms) | Runs |
| --- | --- | --- |
| Two at random | 90-113 | 7 |
| Two neighbors | 71-106 | 8 |
| The same with a peak-sensitive mean; a faster mean; a 60 s decay | 75-113; 64-99; 69-111 | 8 each |
| **Three neighbors** | 66-81 | 8 |

  Wrong guess: that the latency estimate was the problem. A lossy zone stays at 63-103 ms, so its worst seed is at 1.98 times. Each router must find the loss for itself every 10 s.
- The simulator found an old bug at seed 715: an unpinned request whose revision was deleted while it waited got `unavailable`.

Not solved: in a cluster-wide overload the services share unevenly, since one without the flag has eight times the CPU weight. In one early run two of seven services used 10 of 12 cores.

## The deadline

A router knows nothing of a service, and cannot refuse a request whose bytes it has sent. So `Acquire.Age` lets the gate count its wake timeout from the arrival,
and `Leased.WaitTimeout` tells the router the service's limit. A frame that withdraws a sent request was rejected: it needs the host to answer, exactly when it may not.
A sent request on a silent host ends as `host_lost` at the deadline, and counts against the cap until the host confirms the reset.

## CPU per warm request (real processes)

Router CPU in µs, one loop, both builds running at once on a loaded machine, medians of 7. The policy alone takes 0.2 µs and allocates nothing.

| Load | Before | After |
| --- | --- | --- |
| Poisson, 5,000/s | 45.3 | 46.0 |
| Poisson, 1,000/s, 60 ms app | 104.2 | 106.3 |
| 64 closed-loop clients | 19.1 | 19.4 |
| 2 closed-loop clients | 76.2 | 78.0 |
| 64 closed-loop clients, 60 ms app | 39.6 | 45.9 |

In the last row the host sends about 14% more segments; with Poisson arrivals it sends as many. The likely cause is that slow start breaks up the clients' lockstep, and so the batches. That is unconfirmed.
The two rows above it compare against an older host as well.

## Sessions for spreads

With 2,000 hosts, each host has a session on one loop only, so every router dialed most hosts of a new spread. By reasoning, not measured:

| Option | Assessment |
| --- | --- |
| All sessions on one loop | Open streams could no longer be spread over loops |
| Each loop uses only the spread's hosts that it owns | No choice in small spreads, and uneven with few connections |
| **The last loop keeps every session and serves spreads** | No dial until that loop is busy. Up to twice the idle sessions beyond 512 hosts |
