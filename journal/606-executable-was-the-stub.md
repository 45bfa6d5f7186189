# 606: A resumed instance's `/proc/self/exe` was the restore stub

Found by the `leads` tester, after an upgrade of Python while the instance ran.

## Cause

A deleted executable was not recorded.

## Fix

The first fix refused the checkpoint, so the instance got SIGTERM and lost its state.

A suspension now saves the file's content. The restore creates the file at its original path in a detached tmpfs, and
deletes it. `/proc` shows a path from the root of a detached mount, so `/proc/self/exe` has the same target and content
as before. A memfd would have changed the target, from which apps derive paths.
If the executable is a system file, the resumed instance is stopped when it is next idle, so that the upgrade takes effect.

The searches for a JVM's fixed-rate timers and for Node's overdue timers now ignore the suffix ` (deleted)`.

Still refused: a snapshot for clones, and an executable that is a memfd, is unreadable, or has another name in `/tmp`.

Tests: `TestInstanceResumesWithAnExecutableThatWasReplacedWhileItRan`, `TestDeletedExecutablesSurviveSuspensions`
(also on an unprivileged host), and the case `deleted_executable` of `TestUnsupportedStateIsNamed`.

## Cost

The image and the resumed instance's memory each hold one copy of the executable.
