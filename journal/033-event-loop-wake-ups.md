# How an event loop waits

The method is in [030](030-multiplexed-sessions.md).

## Problem

The first loop called `epoll_wait` as an ordinary blocking system call. On a loaded machine the first
end-to-end run cost 565 µs per request at 2,000/s, against 262 for nginx, with the same number of reads
and writes.

## Options

| µs CPU per request, all with loop packing | 2,000/s | 10,000/s |
| --- | --- | --- |
| Blocking system call | 213 / 215 / 214 | 98 / 93 / 95 |
| Park in Go's network poller | 249 / 248 / 250 | 112 / 113 / 118 |
| Raw call while busy, park while quiet | 170 / 174 / 173 | 92 / 90 / 90 |

The explanations are from the runtime's design, not from a trace. A blocking call lets the monitor
thread take the P away, after which that thread polls every 20 µs. Parking goes through a second epoll
instance and the scheduler. A raw call wakes one thread and nothing else, but a process that always
waited so would never look idle to the runtime, and hundreds of idle hosts share a machine.

## What the raw call requires

- The loop keeps its P, so `GOMAXPROCS` rises by the loop count. Otherwise busy loops would delay lease
  renewals and restores by a preemption period each.
- Go's poller must not see the loop's epoll instance while it is busy, or each event wakes two threads.
  An intermediate instance masks it with one `EPOLL_CTL_MOD`.
- The thread that turns busy may be the one that was polling for the whole runtime. One `Gosched`
  starts a replacement.

## Tried and dropped

| Change | Result |
| --- | --- |
| Sleep until 200 µs after the last wake-up, to collect a batch | At 25,000/s: 51 / 49 / 53 µs against 82 / 56 / 55, but p50 1.8 to 2.0 ms against 1.2 to 1.5, and p99 18 to 30 ms against 5 to 19. |
| A 300 µs scheduler slice for loop threads (`sched_setattr`) | No difference beyond noise, on a machine at load average 80. Never committed. |
| `GOGC=400` in the router, h2c clients | 149 / 163 / 154 µs of router CPU against 181 / 176 / 196, on a loaded machine. It multiplies the memory per idle stream, and leaves HTTP/2 several times as expensive as HTTP/1.1. |
