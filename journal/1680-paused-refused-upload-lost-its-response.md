# 1680: A refused upload that paused lost its response

Found by the `tunnels` tester. A Node app answered 401 at once, and the client wrote its whole body before it read. It got `EPIPE` instead of the 401 after a pause of 9 s, or after a pause of 3 s and about 30 s of further sending.

## Cause

A regression of the attempt in [1583](1583-refused-upload-kept-its-slot.md). The host ended the exchange after a client's pause of 2 s. The router then discarded the body, and closed the connection after `lingerTimeout` or `maxLingerDuration`.

## Fix

The attempt is reverted. Keeping it would have required other limits for every body that the router discards.

## Test

`TestRefusedUploadThatPausesGetsTheAppsResponse`.

## Cost

1583 is open again.
