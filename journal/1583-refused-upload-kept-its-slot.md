# 1583: A refused upload kept its slot once its client stopped sending (open)

Found by the `records` tester. A client sent 20,000 of 100,000 bytes, read the app's 413 and kept its connection open. Other clients got 429 for all 70 s of the test with an h2c app, and for 6 s with HTTP/1.

## Cause

The 2 s timeout of [547](547-refused-upload-blocks-next-request.md) restarted whenever the app had read everything received so far.

## Reverted attempt

After a status of 400 or more, only a read by the app restarted the timeout. That released the slot, but a client that paused and then continued lost the app's response ([1680](1680-paused-refused-upload-lost-its-response.md)).

Not tried: the same change together with a router that discards a body for as long as it progresses, with a longer timeout for silence.

## Test

`TestRefusedUploadOfASilentClientReleasesItsSlot`, expected to fail.

## Cost

None: the attempt is reverted.
