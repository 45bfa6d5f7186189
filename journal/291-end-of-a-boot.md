# When a boot has ended

## Problem

The snapshot followed three samples without a runnable thread, or 3 s. An app that waits for its database has no runnable
thread, so a migration beside `listen()` was cut off. An app that answered 503 while loading did so at every wake.

## Outbound I/O

| Signal | Result |
| --- | --- |
| Any open connection is work | Not built: a pool's connections stay open |
| `TCP_INFO`'s times of the last send and receive | Not built: they count jiffies, and a reply and the next query can fall in one |
| **The relay records which side sent last** | Chosen: `egress/activity.go` |

The relay records before it writes, or a fast reply could be recorded before its query.

## Booted instances wait too

In a container, the time between `listen()` and the end of loading passes once. Here every wake has a request waiting, so
the first version let each boot wait as long as the deploy had, times four. Reading through client protocols showed the flaw: a long poll
is an outstanding reply too. A MongoDB client's monitor waits 10 s for each, so every wake would have waited 10 s. Nothing
on the wire separates a long poll from a slow query. So wakes repeat only a wait of up to 3 s. The build then
boots a second time exactly as a wake does, to see what a first request would get. Probing the first boot was cheaper, but comes at least 34 ms later than a wake's request. The tests emulate the long poll; no MongoDB server was run.

## Timers

An app that loads on a timer is quiescent by every kernel measure. Only a response shows it, and an unrequested `GET /` can
write to the user's database.

- The probe goes to a trial whose outbound data is not delivered. Resetting its connections, as clone trials do, would
  crash a client without an error handler before it answers.
- Only after a 503 does the build boot again and poll. The first version polled `/`. Its test failed: the last poll
  succeeded, opened a connection and so turned a clonable app into a booting one. It now polls a path that has no
  route, and `/` only if that path does not give 503.

## Left open

- An app with a permanent long poll makes each deploy take the whole boot timeout.
- A booting app whose handler for all paths answers 503 at first gets one extra successful request per boot.
- A booting app that loads for over 3 s and meanwhile gives wrong answers with status 200 needs a readiness path.
