# 614: A checkpoint's descriptors were outside every quota

The `core` tester suspected it from the code, and a test confirmed it.

## Cause

The host duplicates each of an app's open files, up to 8,192, for the length of a checkpoint.

## Fix

Each duplicate is charged to the project's share.

Test: `TestCheckpointChargesItsDescriptorsToTheProject`.

## Cost

Beyond the share, an idle instance gets SIGTERM, and a build fails for lack of capacity.
