# 790: Nothing tied `sandboxVersion` to the restore program

The developers had seen clones of one development build fail with `ENODEV` on a later one.

## Cause

An image's stored program depends on the stub and on fixed addresses and descriptors, and the version was raised by hand.

## Fix

A test pins a digest of those to the version.

Test: `TestSandboxVersionCoversWhatAStoredProgramDependsOn`.

## Cost

A change to the meaning of saved state still needs a decision.
