# 547: A refused upload blocked its connection's next request

## How it showed

The `clients` tester's h2c app answered 413 and paused the stream. The next request on that HTTP/1 connection got no result in 100 s, and the lease stayed. Leases that outlived their clients after a fuzzing run may have had this cause; that run could not be repeated.

## Cause

The end of the body waited in the host for the app's window. The router's stall timer had stopped, and the host's started only with a reset that never came.

## Fix

The progress timeout of [543](543-answered-upload-loses-its-end.md) covers every early response. After a status of 400 or more it is 2 s, and applies even while the client still sends.

## Test

`TestUploadThatAnH2CAppRefusesAndLeavesOpenEnds`.

## Cost

An app that answers with an error and then pauses for 2 s loses the rest of the body.
