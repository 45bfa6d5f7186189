# 673: A host ignored SIGINT while it drained for its removal

Found by the `upgrades` tester. After `cirrus node remove`, a host with an open stream still ran 15 s after SIGINT.

## Cause

The host decided once whether to drain, and then drained with a context that no signal ends.

## Fix

`node.WithInterrupt` ends the drain.

Test: `TestSIGINTEndsAHostThatDrainsForItsRemoval`.

## Cost

None.
