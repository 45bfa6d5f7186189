# 665: A server got SIGTERM twice

Found by the `known` tester. A shell wrapper forwarded SIGTERM after 100 ms, and the Node server died in its flush at every stop. GNU `timeout` had the same effect.

## Cause

The host took 30 ms of sleep as proof that a wrapper would not forward the signal.

## Fix

Wrappers are released from the top down, and everything below stays stopped, where a forwarded signal is visible as pending. The host goes on only when the wrapper has forwarded, has exited, or waits only for stopped children, or after half of the shutdown timeout. A wrapper that first calls the server gets it back at once.

Two other rules were rejected on paper. "Signal only a wrapper that catches SIGTERM" delays every shell whose trap runs after its foreground command, and misses `tini`, which blocks the signal. "Signal the server first" lets a supervisor restart it.

Test: `TestServerGetsOneSIGTERMUnderAnyWrapper`, with six more wrappers.

## Cost

Under a wrapper that handles the signal, never forwards it and keeps running, the server gets only half of the shutdown timeout. A wrapper that forwards after that half still causes a second signal: the host cannot tell these two apart.
