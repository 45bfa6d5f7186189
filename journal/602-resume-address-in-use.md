# 602: A listener on the port of a kept connection lost the instance

Found by the `leads` tester. The resume failed with `EADDRINUSE`.

## Cause

Sockets were created in descriptor order, and the relay's end of a kept connection occupies its destination's port.

## Fix

A restore binds every socket, then listens, and then opens the kept connections.

Test: `TestResumeKeepsAListenerOnTheDestinationPortOfAConnection`, and the case `shared_port` of `TestStateSurvivesRestore`.

## Cost

None.
