# 412: Long polls beside a thread that never sleeps

[343](343-background-threads.md) left this open. The instance is always busy, so its limit rises only with answers, and polls give none. A poll's answer then enters the mean latency and lowers the limit to 1.

| Option | Assessment |
| --- | --- |
| Detect the thread while no request is open | Not built: if the first request is a poll, there is no such sample |
| One further request per 250 ms of CPU time | Not built: a threaded app with requests of 1 s would never finish one |
| **One further request after twice the mean latency in CPU time, doubling up to 1 s** | A fast answer to it raises the limit above the polls |
| **Ignore an answer that was overtaken and took over 1 s and eight times the mean** | Keeps the limit there |

**Simulated** with 2 and 6 polls of 8 s per second beside 16 short requests per second: from the fourth second on nothing is returned. The test fails without either rule. No real app was measured.

Not solved: an instance that has only polls accepts about one per second until its first answer. By reasoning, a threaded app that mixes cheap requests with ones of over 1 s of CPU is now limited only by its instance concurrency.
