# 668: A pause of the host reset a connection that was being resumed

Found by the `leads` tester. 5 of 45 pauses of 3.3 s during a resume reset one of 300 kept connections.

## Cause

The pause expired the handshake's 3 s timer although the connection was in the listener's queue. New connections had the same bug.

## Fix

A new connection gets three attempts of 1 s, of which a pause consumes one. A kept connection gets attempts until its sandbox ends.

Test: `TestHandshakeSurvivesALostSYNAndAPause`.

## Cost

None.
