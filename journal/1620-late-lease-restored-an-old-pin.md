# 1620: A late lease pinned a connection back to the old revision

The `records` tester suspected it. It was reproduced on a real cluster with `--max-concurrency 1`, a queue, and Node's HTTP/2 client with `User-Agent: undici`.
After a deploy, two requests used the old pin. A third, sent after the first one's response, got the old revision. Without the second, queued request, it got the new one.

**Cause.** Such a client gets no GOAWAY, so the first superseded response removes the pin. Every lease called `Pins.Add`, so the queued request's lease restored it until that request's own response head.

**Fix.** Only a lease that chooses a revision sets the pin.

**Test.** `TestLateLeaseDoesNotRestoreAReleasedPin` fails without the fix.

**Cost.** One boolean for each exchange. The late request's response still removes the new pin, and the next request chooses among the current revisions again.
