# 794: The timeout of one request's command reset other responses

Found by the `ledger` tester: 7 resets for 92 timeouts.

## Cause

A process that was older than a request counted against it until the next inspection, even if it had no socket.

## Fix

A process without a socket cannot get a connection while one of its ancestors listens, so it does not count. Without such an ancestor it may be a server that is starting. The same load then had no reset for 96 timeouts.

Test: `TestKilledCommandOfAnEarlierRequestIsNoCrash`.

## Cost

One inspection of the ancestors for each command. A command that is killed before its first inspection still counts.
