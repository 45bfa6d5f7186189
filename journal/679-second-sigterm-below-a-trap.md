# 679: A server below a shell with a background job got SIGTERM twice

Found by the `ledger` tester, as a regression of [665](665-second-sigterm.md), with `trap ...; sleep 10000 & npm start`.

## Cause

All wrappers shared one deadline. The shell used it up, so `npm` and the server were signalled together, and `npm` forwarded its signal.

## Fix

Each wrapper gets half of the time that remains.

Ignoring children that predate the signal would end the wait for this shell at once. It would also end it for a shell that forwards after its current `sleep`, so I did not build it.

## Test

`TestWrapperBelowOneThatUsesItsWholeTimeCanStillForward`. Its first version named a runtime that does not exist, was skipped, and so passed on the old code.

## Cost

Below two wrappers that handle the signal and never forward it, a server has a quarter of its shutdown timeout.
