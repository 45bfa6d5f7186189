# 508: An early response never ended for an HTTP/1.0 client

The `clients` tester uploaded through nginx to an app that answered first. nginx waited for its read timeout.

## Cause

The end marker of a close-delimited response is the FIN, which the router sent only after the upload.

## Fix

The router closes its sending side at the early end, and goes on reading the upload.

## Test

`TestEarlyCloseDelimitedResponseEndsBeforeItsUpload`

## Cost

None.
