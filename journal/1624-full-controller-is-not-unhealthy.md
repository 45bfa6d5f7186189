# 1624: A controller with a full disk stayed ready, and still exits (open)

The `operations` tester saw controllers exit once. It was reproduced with real controllers on filled tmpfs mounts, while a client created tokens:

| Full controllers | Result |
| --- | --- |
| 1 of 1 | Each creation timed out after 8 s, and `/readyz` answered 200 |
| 1 of 3 | The controllers stayed ready during 600 creations |
| 3 of 3 | Two exited with status 1 after `etcd: failed to commit tx`. With free space and a restart, all became ready and accepted a change |

**Cause.** etcd ends the process if it cannot commit to its database. Until then, the disk probe, which hosts share, ignores `ENOSPC`, although the controller cannot store the progress that an acknowledgement needs.

**Fix of the readiness.** A second probe writes one page to an unnamed file. Its `ENOSPC` or `EDQUOT` fails `/readyz` and makes the controller `unhealthy`.
The first probe was not made stricter, because it refuses all calls, including reads. With a real controller on a full tmpfs, `/readyz` answered 503,
`cirrus nodes`, `cirrus status` and a wake succeeded, and the host and the router stayed ready. The controller was ready again 3 s after space was freed.

**The exit remains, and no fix was built.** It is inside etcd. Refusing changes would not prevent it, since a follower must apply the leader's entries.

**Tests.** `TestControllerWithAFullDiskBecomesUnhealthy`. `TestControllerWithAFullDiskSurvivesChanges` is expected to fail. Both need root.
A first version of the latter saw no exit in 3,000 creations, because the database had 16 MiB of allocated blocks. It now deallocates the unused ones.

**Cost.** One unsynchronized write of a page every 2 s. A load balancer that checks `/readyz` stops sending reads to a full controller. The probe misses a filesystem without `O_TMPFILE`.
