# Boots whose end the deploy cannot see

## A timer, and 503 on an unknown path

`listen(); setTimeout(load, 3000)` has no runnable thread and no traffic. If `/` succeeds meanwhile, every booted wake failed its first request.

| Option | Verdict |
| --- | --- |
| Repeat a GET that got 503 | Not built. It breaks the guarantee that no request is replayed |
| Wait until no thread has a short timeout | Not built. uvicorn and the JVM always have one, and I expect a canceled Go deadline to remain in the poller's timeout. Correct apps would boot seconds slower |
| Watch the deploy's boot for late activity | Not built. It lengthens every deploy, and setting a flag looks like a runtime's housekeeping |
| **Learn from a first response with status 503** | Chosen. Later boots on that host wait 5 s, then 10 s. Later clones, whose timers have expired, wait for quiescence. Other apps pay nothing |

So the 503 occurs once for each host and snapshot, or twice for a timer above 5 s. A container without a readiness probe gives it after every start.
An app whose first 503 had another cause boots 5 s slower from then on, and its log says why.

## Long polls inside TLS

With an open connection the mode is boot in any case, and wakes ignore such waits. The deploy waits only so that it does not kill a slow
initialization. A limit of 3 s would cut off slow downloads, and equal record sizes would not identify a poll that never returns.
The limit is now a quarter of the boot timeout, summed over repeated polls. SQL servers get the whole timeout.

## A probe that came too early

.NET 10's `HttpListener.Start` throws if a connection arrives before it returns. The readiness probe connected every millisecond, and 3 of 3 test runs failed.
A probe now waits, for up to 250 ms, while an app that has opened a socket is still running; 6 of 6 runs pass. The counter is from
`/proc/net/sockstat`, because `/proc/net/tcp` would scan the kernel's table at every poll of every boot.
