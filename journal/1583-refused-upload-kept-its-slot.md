# 1583: A refused upload kept its slot once its client stopped sending

Found by the `records` tester. A client sent 20,000 of 100,000 bytes, read the app's 413 and kept its connection open. Other clients got 429 for all 70 s of the test with an h2c app, and for 6 s with HTTP/1.

## Cause

The 2 s timeout of [547](547-refused-upload-blocks-next-request.md) restarted whenever the app had read everything received so far.

## Fix

After a status of 400 or more, only a read by the app restarts it. An upload that the client continues and the app reads still keeps its slot.

## Test

The third upload of `TestUploadThatAnH2CAppRefusesAndLeavesOpenEnds`.

## Cost

An app that answers with an error and reads on loses the rest of the body if the client, the router or the network pauses for 2 s.
