# Reusing only connections that the app cannot close unread

## Problem

Journal 032 reused a connection while its idle time was well below the app's keep-alive timeout. That
assumes that the app reads at once. A default Node server that blocks for 7 s runs its expired 5 s timers
before it polls, and closes connections that hold unread requests. A threaded gunicorn worker that reaches
`--max-requests` does the same. Both fail `TestNoRequestIsLostToConnectionReuse` on `eb3fcdb`. The guess
that uvicorn fails too was wrong: 0.17 passed that test before the change.

## Options

Only 6 was built. The others were rejected by argument.

1. Retry after a reset, since that shows unread data. It does not show that none was read, and promise 1 forbids it.
2. Reuse only within a millisecond of the last response. A hot service still loses rate x 1 ms requests in each stall.
3. Reuse only while no other request is open. It misses work that blocks after the response or in a timer,
   and it gives no reuse to hot services, where reuse matters.
4. Recognize safe servers by their `Server` field. Go sends none, but neither do some event loops, so it fails unsafely.
5. Never reuse. Simplest, and it charges Go servers for a defect that they do not have.
6. A new connection for each request until the instance is known to be safe: a Go executable, or a single
   process whose keep-alive timeout is over 25 s away, announced in `Keep-Alive` or shown by one idle
   probe connection. A pool of worker processes is never safe.

The driver inspects an instance in the background after its fourth connection, so a wake pays nothing.

## Cost

CPU in microseconds per warm request, from `schedstat`. Poisson arrivals at 500/s, 2,500 requests a run,
an h2c client, the apps of `test/differential`, one host. Three runs each, alternating with `eb3fcdb`,
after one warm-up run. No request failed. The machine was shared (load average 35 to 86 on 32 cores),
and at this rate wake-ups dominate, so compare the columns and not the absolute values.

| Server | Host before | Host after | App before | App after | Dials per request after |
| --- | --- | --- | --- | --- | --- |
| Go | 167, 174, 150 | 170, 154, 153 | 268, 274, 193 | 271, 213, 211 | 0 |
| Node, default | 188, 178, 165 | 297, 289, 280 | 272, 266, 218 | 502, 451, 400 | 1 |
| uvicorn, default | 190, 205, 193 | 302, 293, 315 | 512, 548, 496 | 770, 810, 853 | 1 |

The router took 175 to 221 in all of them. So a connection costs the host about 110 µs, which is 30% of
the platform's CPU per request here, and it costs these apps two or three times as much.

The worst case is a saturated app that does nothing else. With `h2load --h1 -c 32` for 8 s (closed loop) on a
Node server that answers "ok", this build served 6,249, 5,348 and 5,813 requests/s with the default timeout, and
24,799, 16,743 and 24,328 with `keepAliveTimeout = 65000`, without an error. Ports did not run out.

uvicorn announces no timeout. With `--timeout-keep-alive 75` and 50 requests/s, dials stopped after about 25 s.

## What remains

An event loop that blocks for over 25 s, and beyond its long timeout, can still lose requests. They get
`instance_failed` with unknown delivery. Each instance learns anew. Raising Node's default timeout with a
preloaded script would give it reuse, but changes the app, and was not tried.

## Found on the way

The differential test took 3 to 16 s for each series of 580 requests. Sockets to apps had no `TCP_NODELAY`,
although the unit tests' fake instance set it, so a small write of a body or a frame could wait 40 ms. With
the option, set only for requests that need several writes, the slowest server's six series of 320 took 5.7 s in all.
