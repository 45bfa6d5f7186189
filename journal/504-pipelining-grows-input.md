# 504: Pipelined requests grew the retained input without a bound

Found while checking which inputs can exceed the size that entry 500 assumes.

## Cause

After `ResumeRead`, the reactor read another 64 KiB before it presented the retained input. An HTTP/1 connection consumes one request and pauses again, so each small request added 64 KiB to the router's memory for as long as the client kept sending.

## Fix

Retained input is presented alone. The socket is read only if the handler has not paused again.

## Test

`TestRetainedInputIsBoundedWhenAHandlerPausesAfterEachMessage`

## Cost

One more callback after a pause that left input. Not measured.
