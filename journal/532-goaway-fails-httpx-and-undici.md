# 532: A deploy or a drain failed requests of httpx and undici

The `stacks` tester sent one POST over HTTP/2 after a restart. The app ran it, and the client raised an exception.

## Cause

Both libraries fail all open streams at any GOAWAY, like the client in entry 524.

## Fix

They are recognized by `User-Agent` and treated like that client. That did not suffice for httpx, which read the end of its stream together with the deferred GOAWAY and failed it. So its connection closes without the frame.

With another `User-Agent` the bug stays open. Treating every client so would move well-behaved clients to another revision within a connection, and give them 503 in each drain.

## Test

`TestHTTPXAndUndiciChangeTheirRevisionWithoutAGoAway`, `TestDrainClosesTheConnectionOfHTTPXWithoutAGoAway`; `TestUnknownClientGetsNoGoAwayWhileAStreamIsOpen` is expected to fail.

## Cost

That of entries 524 and 530, for these clients too.
