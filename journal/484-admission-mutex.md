# 484: A host had lost half of its peak throughput

While checking the cost of [483](483-net-utilization.md), `PROTOCOLS=http1-tls bench/router-scaling 8` gave half of the documented figure, which was still
that of the first release. Both the router and the host were half idle. The host's profile had 12% in Go's scheduler and 2% in `Mutex.lockSlow`.
`b63e7b4` had removed the spin on the admission mutex (034), so each contended lock parked a whole event loop.

| Variant (`e08e0e1`) | Thousand requests/s |
| --- | --- |
| `eb3fcdb` | 252, 241, 244 |
| As found | 101, 102, 84 |
| With only the new balancer | 112, 103, 110 |
| And 256 starts per backlog round instead of 64, my other suspect | 115, 110, 114 |
| Instead, the old spin of 30,000 `TryLock` calls | 183, 212, 220 |
| **Instead, 200 attempts that each read the clock first** | 226, 234, 237 |
| That and 256 starts per round | 234, 227, 242 |

`CLOCK_BOOTTIME` is a system call. Before the attempt, it is the spin's back-off and no part of the critical section.

The clock was read under the mutex so that a process that is paused while it waits does not admit with an old time. Each attempt still reads it anew.
A pause between that read and its `TryLock` is like a pause just after a read under the mutex, which was always possible, except that another caller
may run meanwhile. So the result is the later of the read and the previous result.

No test asserts speed, so none noticed the loss. Run `bench/router-scaling` after a change to `lockCore`.
