# 1801: 65,536 users for each sandbox

## Problem

A sandbox had one user. Most images start as root, change owners and then switch to another user, and nginx and Apache keep a root master.
A pooled sandbox is created before its service is known, so whatever an image needs must suit a directory too.

## Options

| Option | Result |
| --- | --- |
| One user namespace with the whole range, as in the prototype | A deployed directory belongs to root on the disk, so its ID-mapped mount would belong to the sandbox's root, and user 1000 could not write to `/app` |
| A second pool for images | Each reserve would have to predict its own share of a burst |
| A namespace for that mapping, made on demand | A fork on the path of a wake, and one more descriptor for each slot |
| **Keep both nested namespaces, and map the range in each** | Chosen. The outer one is the mapping for directories as before, and the inner one that for images |

The inner map is a rotation by 1000, so the slot parent is user 0 outside and user 1000 inside, and an app without an image sees no change.
Only a process of the parent namespace may write a map of several IDs, so the slot parent forks a helper for that. One visible effect of the rotation is that
`getgroups` lists groups below 1000 last.

IDs used to derive from the slot parent's pid, which needs no allocator. Between `0x70000000` and 2³¹ there are only 4,096 ranges, fewer than a burst on a large machine can need, so
ranges continue up to 2³². A range is a lock on one byte of a file in `/run`: it costs one descriptor for the host, and a crash frees it.
The search starts at a random range, which also exercises IDs above 2³¹ in every test.

## The limit of 8 inotify instances

The kernel charges a per-user quota to the creator of each enclosing user namespace. Root had created them all, so every sandbox shared root's 128 instances, and each was limited to 8.
Streamlit logged 100 tracebacks for that. With many IDs the limit would also have been void, since it applies to each user of the namespace.
The slot parent now takes its own ID before it creates the outer namespace. Each sandbox has the quota of one user, and the limit is gone.

## What root could have reached

| Path | Outcome |
| --- | --- |
| The files in `/proc/net` belong to user 0 of the namespace that owns the network, and a `chmod` of them persists. A slot is reused | Foreseen from how procfs assigns owners. The network namespace is now created before the ID map, so they belong to the machine's root |
| `/proc/locks` lists the open file description locks of all PID namespaces | Found by a test that compared two projects' views: it showed the range allocator's locks. It had always shown other apps' locks too, with inode numbers that are hashes of their paths. It is now empty |
| Writable files in `/proc` and `/sys` | Apart from those with mode 666, only `kernel.pid_max`, which is the sandbox's own |
| Lookups of missing names in a shared base | One budget for the base would let a project delay the others. The caller's range of IDs selects the budget |
| `oom_score_adj` | A lower bound needs a host with `CAP_SYS_RESOURCE`, which the test machine's root lacks. Not verified |

Init could forward signals to other users with `CAP_KILL`, but would then hold it in every sandbox. The host signals processes through their pidfds instead.

## Credentials in a restore

The restore used to open paths with the app's own permissions. A worker can hold a file, a mapping or a working directory that only root could open, so an image's restore has the capabilities of its root.

Changing the IDs in each thread at the end would be simplest, but the kernel records the creator of sockets and the caller of `F_SETOWN`. So the restore takes the IDs of the root process first,
each process takes those of its leader after its forks, and only a thread that differs changes them again. A change of IDs resets `PR_SET_DUMPABLE` and `PR_SET_PDEATHSIG`, which therefore follow it.
Two owners were easy to miss: that of a pipe decides who can reopen it through `/proc`, and `bind` resets that of a Unix socket.

A host without root has one ID, so its snapshots of an image differ. It has its own compatibility class.

## Cost

`BenchmarkWake` ran three times on each side of both changes, alternately, at a load average near 60. With one worker, the p50 was 3.9, 4.7 and 6.1 ms before the ID ranges and 3.3, 3.7 and 4.2 ms after them.
It was 3.4, 4.2 and 3.3 ms before the image root and 3.4, 9.2 and 3.8 ms after it. The noise exceeds any difference. Each sandbox has two more mounts, and each slot one more fork; their effect on a burst is not measured.
