# 343: Apps with a thread that never sleeps

## Problem

Such an instance is always runnable. It was held to two requests, or the answers of 50 ms, and each host that its service gained was busy too.

## The limit

Only the last option was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Subtract the CPU use measured without requests | Steady traffic leaves no such sample, and a later overload would be unlimited |
| Tolerate the fastest answer plus 50 ms | One health check makes every other request late |
| Report no CPU use while the limit has room | A real load would lose its hosts after 10 s |
| **Mean concurrency × max(50 ms, 2 × unloaded latency) / mean latency** | For an app that only computes, this equals the old rule, "two per core" included |

A request is unloaded if it ran alone or the instance was idle. A stale value drives the limit to 1, which measures it again.

**Simulated** with requests that sleep 5, 40 and 300 ms, at 20 and 200 a second: at most 1% are returned, and p95 is within 2 ms of the app's own time in 11 of 12 cases.
The twelfth (40 ms, 200/s, spinning from the start) has 57.5 ms, probably because no request ever ran alone. The test allows 1.5 times. No real spinning app was measured.

Not solved: long polls beside a spinning thread look like requests that need seconds of CPU.

## The spread

Without a backlog, a service grows only to its request rate times the lowest cost per request seen. Shrinking still follows the measured CPU use, so a real load keeps its hosts.
A spinning app with 60 open requests stays on at most three hosts (**simulated**). The cost: a service whose requests become more expensive grows only once it queues.
