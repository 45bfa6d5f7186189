# 1624: A controller with a full disk stays ready or exits (open)

The `operations` tester saw controllers exit once. It was reproduced with real controllers on filled tmpfs mounts, while a client created tokens:

| Full controllers | Result |
| --- | --- |
| 1 of 1 | Each creation timed out after 8 s, and `/readyz` answered 200 |
| 1 of 3 | The controllers stayed ready during 600 creations |
| 3 of 3 | Two exited with status 1 after `etcd: failed to commit tx`. With free space and a restart, all became ready and accepted a change |

**Cause.** etcd ends the process if it cannot commit to its database. Until then, the disk probe, which hosts share, ignores `ENOSPC`, although the controller cannot store the progress that an acknowledgement needs.

**No fix was attempted.** The exit is inside etcd. A stricter probe would not prevent it, and would turn nodes away from controllers that can still serve reads.

**Test.** `TestControllerWithAFullDiskBecomesUnhealthy` is expected to fail. It uses one controller, and needs root.

**Cost.** None.
