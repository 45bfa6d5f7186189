# 664: The relay dropped a server's reply to an upload that it rejected

Found by the `suspension` tester. 205 of 300 uploads that a server answered with 413 saw only a disconnect.

## Cause

A failed write reset both sockets while the reply was still in the receive queue.

## Fix

A failed write ends only its own direction. The other one forwards what remains, waits for its acknowledgment, and then resets.

The kernel reports a reset to one call only, so after the failed write the read returns zero, and a truncated reply would look complete. `writeResult` keeps the error. `EPIPE` is the exception: Linux uses it for a reset after a FIN, so that stream is complete.

Discarding the rest of the upload, to unblock an app that reads only afterwards, was rejected: the app could finish its whole upload without an error.

Test: `TestReplyToARejectedUploadPrecedesTheReset`.

## Cost

A reset waits for the acknowledgment of earlier data, or 10 s if the receiver does not read.
