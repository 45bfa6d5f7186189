# Reusing app connections without replay

## Problem

A request that crosses the app's keep-alive close in flight fails, and may not be replayed. The
failure scenario has an app with a 50 ms timeout and requests 45 to 55 ms apart. But most services get
a request every few hundred milliseconds at best, so a fixed, safe window makes nearly each of their
requests pay for a TCP connection.

## Options

1. A fixed window of 20 ms.
2. Trust the `Keep-Alive: timeout=` response field. Go's server, for one, does not send it.
3. Learn the timeout. An idle connection that is still open at age A proves a timeout above A, and one
   that the app closed at age C proves a timeout of at most C. Reuse below max(20 ms, A/2), and below C/3.

Option 3 is in `forwarder/reuse.go`. Its first version closed a connection that was too old to use, so
it learned only as fast as the gaps between requests set new records. Now the oldest one stays open, and
its age widens the window. Dials for 400 requests to 10 fresh instances, Poisson at 4/s each, one run:

| Fixed 20 ms | Learned, unusable connection closed | Learned, oldest connection kept |
| --- | --- | --- |
| 372 | 126 | 31 |

## What holding idle connections broke

An app with one thread, such as Python's `HTTPServer` with HTTP/1.1, serves one connection until it
closes. With a 20 ms window a second connection waits 20 ms; with connections held for 30 s it would
wait 30 s. So each endpoint records how many kept-alive connections it has been seen to serve at once.
While a connection beyond that number has no answer, idle ones are closed, first after 10 ms and then
at doubling intervals. `TestIdleConnectionDoesNotBlockASingleThreadedApp` covers it.

A connection is never reused after a `HEAD` request or after surplus bytes, because a body that an app
wrongly sends would become the next client's response.

## Reuse exposed a 40 ms stall

Trying that Python server on a real cluster, 200 requests took 8.8 s. The guess was the shedding delay.
The cause was Nagle's algorithm: the app writes head and body separately, and on a reused connection
our kernel delays the acknowledgement of the head. One `TCP_QUICKACK` after a read that leaves the
response unfinished brought the same run to 0.25 s. A response that arrives whole pays nothing.
