# 606: A resumed instance's `/proc/self/exe` was the restore stub

Found by the `leads` tester, after an upgrade of Python while the instance ran.

## Cause

A deleted executable was not recorded.

## Fix

The checkpoint refuses it. The instance gets SIGTERM, and the next one runs the new version.

Test: the case `deleted_executable` of `TestUnsupportedStateIsNamed`.

## Cost

Such an instance is not suspended.
