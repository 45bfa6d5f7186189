# 1740: A restore delivers a peer's close before overdue timers

## Problem

A restore fails a saved `epoll_wait` with `EINTR`, so that the app counts the sleep. An event loop then runs its overdue timers before it polls again, and a timer writes to a connection whose server has closed it during the sleep.

Six entries ([650](650-timer-used-a-closed-connection.md), [850](850-job-saw-stopped-clocks.md), [893](893-wake-during-a-delivery.md), [900](900-shutdown-after-a-close-had-lagging-clocks.md), [1010](1010-idle-app-had-not-read-the-close.md), [1021](1021-timer-writes-to-a-connection-that-the-host-closed.md)) treated that symptom. The host hid the sleep from the monotonic clocks after a close, guessed from the bytes whether a TLS peer had sent a job or an alert, and saved the instance again to add the sleep. Jobs and SIGTERM handlers saw lagging clocks, a stop exceeded its bound, and a GOAWAY still counted as a job.

## Decision

The clocks always count the sleep. The one exception is the SIGTERM of an app that has failed its sleep trial.

1. A restore with kept connections waits until each relay has passed on its peer's data, close or reset.
2. Each thread that was saved in `epoll_wait`, `poll` or `select` repeats the call with a timeout of zero. Ready events replace the `EINTR`.

The hidden sleep, the second save and the detection of TLS alerts are deleted.

| What the overdue timer had seen | Result |
| --- | --- |
| Before, with Node and asyncio | The close in 0 of 50 wakes |
| The prototype, which repeated `epoll_wait` and `poll` | The FIN, reset or GOAWAY in 50 of 50 |
| The prototype, Node, with a 408 before the close | Not the close, in 10 of 10: libuv reads the data, and the close in its next iteration |
| Node outside Cirrus, after SIGSTOP and SIGCONT | Neither a close nor a 408, in 10 of 10 |

So a resume now does more than a pause of a container, and the 408 needs no further mechanism. Go does not order a timer and a reader. There, and in a thread of a blocking client, the first step suffices for a client that tests its socket. One that does not writes to the closed connection, as after any idle close.

## What the prototype got wrong

- A relay forwards a reset only after the restore has ended, and the wake of an app with timer threads ended only after the wait for that reset. The wait timed out, and Go and a Python thread saw an open connection. The restore's own success now releases the relays.
- It stored a failed call's negative result as a large count, and treated an app-side socket as reset as soon as `Close` had begun.
- Its timeout of 250 ms also covered a full receive buffer, so load could cut a delivery short. A full buffer now ends the wait, and the timeout is 2 s.

`select` runs on copies of the descriptor sets. It clears them if nothing is ready, and CPython reuses them after `EINTR`.

Restarting the saved call with a timeout of zero was not built: it changes a register that the system call must preserve, and an empty result would look like an expired timeout.

## Limits

A `poll` that an earlier aborted save has turned into `restart_syscall` cannot be told from a futex wait, and keeps its `EINTR`. A wake with kept connections costs one more round trip to the host, which was not measured.

Tests: `TestOverdueTimerFollowsThePeersInput`, `TestBlockingClientFindsAClosedConnectionAsAfterAPause`.
