# 680: `tsx` killed its server before the shutdown

Found by the `ledger` tester, in 17 to 21 of 60 stops on a busy machine.

## Cause

`tsx` sends SIGKILL unless its child confirms a forwarded signal within 30 ms. The host kept the server stopped until it had seen the wrapper asleep three times, 10 ms apart.

## Fix

The host looks for the forwarded signal every millisecond, and continues the stopped processes as soon as each has one pending. A machine that delays the server by 30 ms can still lose that race, as it can without Cirrus.

## Test

The case `busy shell that expects an exit` of `TestServerGetsOneSIGTERMUnderAnyWrapper`.

## Cost

One read of `/proc` for each millisecond of the wait for a wrapper.
