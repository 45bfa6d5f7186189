# 1040: An answered HTTP/1 upload lost its end a minute after its client had closed

The `history` tester's app answered 202 and then read the body at 20 kB/s. Clients sent everything, read the response and closed.
In 7 of 12 uploads the app got `ECONNRESET` and missed 0.4 to 1.8 MB. 2161006 has the bug too.

## Cause

The end of the body waited in the router's receive queue. The client's kernel drops a closed socket after `tcp_fin_timeout`, and answers
the next keep-alive probe with a reset; that step is inferred from the times. The router cancelled the exchange at the error,
although the bytes were still readable.

## Fix

From `OnEarlyResponseEnd` to the end of the exchange, a socket error follows the input that precedes it. If the body is then complete,
the host ignores the cancellation. The upload stall timeout bounds the first wait, and the host's `answeredUploadTimeout` the second.

A first version also kept the exchange open in the router after the error. The test passed without that, so it was removed.

Test: `TestResetAfterAnAnsweredUploadLosesNoByte`.

## Cost

A client that resets in the middle of an answered upload keeps its slot until the app has read what the router's kernel had accepted.
