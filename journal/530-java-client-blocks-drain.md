# 530: A busy Java client kept a draining router running

The `stacks` tester shared one `HttpClient` among four threads. The router still served them 30 s after SIGTERM. Entry 524 had caused this.

## Cause

The GOAWAY waited for a moment without streams, which overlapping requests never reach.

## Fix

New requests are served only while a stream from before the drain is open, and then get 503 `unavailable`. Refusing them from the start would fail every request beside one long stream, since the client has no reason to open another connection.

## Test

`TestOverlappingRequestsOfAJavaClientDoNotProlongADrain`

## Cost

A drain can take twice the longest deadline, and such a client can get 503 during the second half.
