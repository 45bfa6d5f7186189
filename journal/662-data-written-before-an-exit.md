# 662: The host discarded an app's last bytes one second after its exit

Found by the `suspension` tester. A flush of 1 MB to a slow collector ended after 336 kB with a reset, although `sendall` and `close` had succeeded.

## Cause

The slot waited 1 s for its relays, and then reset them.

## Fix

When the app has exited and its end of stream is forwarded, the relay closes the remote socket normally, and the kernel sends the rest. Until then the slot waits, for up to two minutes. The twin was `Pool.Close`: a host that stopped reset the relays as soon as the last app had exited. It now waits too, unless the survival timer has fired.

Test: `TestSlowPeerReceivesWhatTheAppWroteBeforeItsExit`.

## Cost

A peer that does not read keeps one slot, without any process of the app, for two minutes, and can delay a host's exit.
