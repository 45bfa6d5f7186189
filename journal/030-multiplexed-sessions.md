# Multiplexed sessions against pooled connections

## Method for entries 030, 033 and 034

An otherwise idle 32-core AMD EPYC VM, loopback, one router, one host, `cirrus-bench compare` with
`hot.json` (1 KB responses) at the stated rate: 1 s of warm-up and 2 s measured, three alternating
runs. The 2,000/s and 10,000/s series ran side by side on 16 cores each, and there the peers' app had
more threads than ours (2). CPU is that of both hops, from the kernel. Runs this short give steady CPU
figures and rough p99 figures. Commit `6cad2cd` has every variant, selected by the environment
variables `CIRRUS_POOLED`, `CIRRUS_NODEFER`, `CIRRUS_NOPACK`, `CIRRUS_WAIT` and `CIRRUS_COALESCE`.

## Roofline

A request needs one receive and one send on the client's socket, and the same on the app's. A C loop
that sends and receives 1 KB on loopback takes 8.6 to 9.4 µs per pair (machine shared with heavy
load). So the floor is about 18 µs with perfect batching on the session, and 36 µs without any.
Everything above that is user code and, mainly, wake-ups: a lone request causes four, and costs 172 µs.
By subtraction, a wake-up with its cold caches costs roughly 30 µs in this VM. That is why the gains
below all come from sharing or avoiding wake-ups, and why `io_uring`, which saves only the entry into
the kernel, was not tried.

## Result

The pooled variant gives each open request a session of its own, and reuses idle ones.

| µs CPU per request | 2,000/s | 10,000/s | 25,000/s |
| --- | --- | --- | --- |
| Multiplexed (mTLS) | 170 / 174 / 173 | 92 / 90 / 90 | 82 / 56 / 55 |
| Pooled (mTLS) | 162 / 162 / 164 | collapsed | 115 / 92 / 116 |
| Two nginx hops, no TLS | 185 / 204 / 191 | 146 / 157 / 164 | 136 / 127 / 130 |
| Two nginx hops, mTLS | 235 / 255 / 252 | collapsed | 164 / 154 / 161 |

Pooling is 6% cheaper at light load, not the 50% that early prototypes suggested, and twice as
expensive when hot. It also has a failure mode: a burst needs new connections, their handshakes slow
everything, and that needs more connections. With unbounded client connections, a step to 10,000/s
made both pooled mTLS systems collapse in every run. The 25,000/s series has at most 256 client
connections. Multiplexing stays, and the pooled variant is only in history.

## Deferred LEASED

A warm request's LEASED used to be a write of its own, and woke the router for nothing. Sending it with
the response head saves 13% at 2,000/s: 170 / 174 / 173 µs against 198 / 198 / 188.

## Memory

Live heap per idle WebSocket, over 8,000 of them on `cirrus dev`, two runs: router 610 / 610 B, host
685 / 699 B, without kernel socket memory. Growth of anonymous RSS is a poor measure at this size,
because it reuses memory freed after start-up: it gave 0.24 to 1.43 KB for both hops. By that measure,
in one run each, two HAProxy hops took 9.5 KB and two nginx hops 36 KB.

## A benchmark that measured nothing

The first hot workload stepped to 50,000/s with unbounded connections. The generator ran out of
descriptors against every target, and an instance's default of two CPUs could not have served that rate.
