# 931: A request that never got its 100 response kept its slot

A lead of the `ledger` tester. A client sent `Expect: 100-continue`, and the app answered with a final status. If both ignored `Connection: close`, the slot was still taken after 90 s.

## Cause

The lease lasts until the app has read the body. Such a client sends none, and no timeout applied while the app had nothing to read.

## Fix

The router ends the request and closes the connection if no byte of the body arrives within 5 s of the complete response. A body that has begun may still pause.

## Test

`TestFinalStatusEndsARequestWhoseClientAwaitsContinue`

## Cost

A body that such a client begins more than 5 s after the response is not delivered.
