# 512: A late half-close allowed a pause of only 50 ms

The `clients` tester half-closed after the first line of a response, and got a reset 53 ms later.

## Cause

A FIN does not show whether the client has gone. To release leases quickly, the router assumed so unless data followed within 50 ms.

## Fix

The pause is 5 s, as documented. In a chunked response the router probes with up to four leading zeros of the next chunk size, which a closed socket answers with a reset, so a departed client's lease is still released at once. Before an abort it adds a 1, so that a lenient parser cannot take the zeros for the last chunk.

## Test

`TestResponseMayPauseAfterALateHalfClose`

## Cost

A client that leaves during a pause in a sized or close-delimited response, with nothing unread, holds its slot for up to 5 s instead of 50 ms.
