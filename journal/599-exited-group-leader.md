# 599: A daemon was restored into the server's process group

Found by the `snapshots` tester. The daemon's `kill 0` killed the server.

## Cause

A restore recreated a group or session only from a living leader, and ignored a failed `setpgid`.

## Fix

A temporary process with the leader's ID starts the group and forks its members. The checkpoint refuses any membership that the restore cannot recreate.

Test: the case `exited_leaders` of `TestStateSurvivesRestore`, and `foreign_group` of `TestUnsupportedStateIsNamed`.

## Cost

One more fork for each such group.
