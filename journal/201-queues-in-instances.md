# Finding the queue in an instance

## Problem

On the slow hosts of [200](200-overload-with-many-routers.md), the limit of [167](167-throttling.md) and [190](190-slow-requests-are-no-queue.md) did not bound latency.
Reading the CPU times took 10 to 16% of the host process. From the code, it had three more defects:

- An instance had to run for 5% of the time, which few do when many share a slow CPU.
- `schedstat` adds a wait only once the thread runs, so a starved instance looked idle.
- Ten services with 32 requests each are about a second of work.

## Design

A sample is now the state of the thread that was runnable last time, usually one read. A queue excludes the requests that a later response has overtaken.
That separates long polls from a queue without a large minimum, which fell to 8.

## Steps

One or two runs each on a shared machine, with other changes in between, so only large differences mean anything.

| Version | Goodput /s | Served p99, from 6 s to 12 s |
| --- | --- | --- |
| Overtaking, still with CPU times | 748 | 10 s |
| Thread states, and later shedding of idle connections | 2,170 | 3.0 s |
| Waiters for an instance also start a limit | 1,069 | 5.8 s |
| The shortest response time rises only after 3 s. Before, a stall looked like a slow app and lifted the limit | 2,142 | 1.3 s |
| Only the references' mean time starts a limit, to protect an app with a rare fast route (`b49f32d`) | 2,189 | 4.9 s |
| **The shortest time starts it too, while the host limits any service** | 1,351, 1,562 | 1.6, 2.2 s |

Rows two to four had 4,500 requests/s, and the others 5,400. I had expected waiters to cover the cases in which references are slow. But references waited for a CPU
for up to 2 s, and some services kept a queue of several seconds.

I also expected a minimum of 16 to raise goodput by batching. From 10 s to 20 s it gave 1,880 requests/s at p99 2.0 s, beside 2,207 at 0.56 s with 8.

Traces show runnable instances without a response for a second or more. The probable cause is that the kernel's time slices do not shrink with an emulated host's share of a CPU.

Not built: asking the kernel whether the app has read a request. That would be exact for event-driven apps, but needs a `sock_diag` socket in each sandbox, and threaded apps read at once.

## Long polls

`TestSlowMachinesLongPollsAreNotLimited` is the experiment of 190, and the same with one fast request a second. In two runs nothing was refused, and p99 was 4.03 to 4.04 s for requests of 4 s.
An always runnable app on a busy machine can still be limited wrongly for 3 to 6 s if it turns slow, or if a burst of slow requests leaves 32 waiting for an instance. Neither was measured.
