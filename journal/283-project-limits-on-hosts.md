# Limits for each project on a host

One project could take all of a host's outbound connections, descriptors, socket memory or disk.

A fixed share has no good value: a quarter wastes a cluster with one project, and four projects still take everything.
Switches divide packet buffers by dynamic thresholds, and so does `util/quota`: usage ≤ α × free. I began with α = 1 and
a pool for each use. That halves a single project's streams, and separate pools for streams and outbound connections added
up to nearly all descriptors. Now α = 3, and both draw on one pool.

## Socket memory

| Option | Verdict |
| --- | --- |
| Charge each stream its largest buffers | A hard bound, but about 2,000 idle WebSockets for a project on an 8 GB host (computed) |
| Sum `sock_diag` for each sandbox | Each dump walks the machine's whole connection table |
| Charge the instance's cgroup | A socket belongs to the cgroup of the task that creates it, which is the host |
| **Small buffers, and measure streams older than 2 s** | Two ioctls for each stream every 2 s, and none for a short request |

A sandbox's TCP buffers are now at most 256 KiB for sending and 512 KiB for receiving. Streams may not be cut, so a project
can exceed its share by stalling streams that are already open; the buffers and the descriptor limit bound that. Others keep
a floor in that case. Outbound connections have no such promise, and are reset.

## Disk

The storage quota counts compressed, deduplicated blobs. Hosts store extracted trees and memory images. Filesystem project
quotas need a mount option and root. So the host measures a project's files, but only if the whole disk's usage would
break the rule, which keeps a deploy on an ordinary disk free of directory walks. An artifact is checked before it is
written, from its manifest, at the cost of fetching that twice.

Refusing only deploys would let a replica with a small disk fill up. Refusing everything at the same threshold would stop
the failover of acknowledged revisions. So those get α = 9.

Not covered: builds in progress, since a snapshot's size is known only afterwards; extracted boot layers; logs (1 MiB a service).

## One run under `cirrus dev`

With one host, two routers and `RLIMIT_NOFILE` 20,000: 1,000 uploads that a Node app never read raised the machine's TCP
memory from 0 to 604 MiB, the clients' and routers' sockets included. The project then opened 11,750 streams before its first
`no_capacity`, which with those uploads is its share of 12,750. Another project's service still woke and answered 200.
