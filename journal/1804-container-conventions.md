# 1804: What an image expects of a container

## Problem

A comparison with containers found entrypoints that failed here: `ln -s /tmp/log /dev/log`, `chmod -R g+w /etc`, and `chown -R` of 300 MiB.
System V IPC was refused, so PostgreSQL could not start. Reading the code added two: `kill 1` by root reported success and did nothing, and `/proc/1/environ` was closed.

## `/dev` and `/etc`

| Option | Result |
| --- | --- |
| A tmpfs for `/dev`, as in Docker | A third writable file system, which a checkpoint would have to save around its devices |
| **`/dev` as a directory of the overlay, with a read-only mount of each device** | Chosen. The archive of the upper directory already saves links and sockets. It costs four more mounts, and other files in the image's own `/dev` stay visible |

The platform's read-only files moved from `/etc/cirrus` to `/.cirrus`, for directories too, so that they have one path.
`/etc/resolv.conf` was a link to one of them, which `>>` could not write. It is now a copy made at the boot. Its name server is constant, so a running instance misses only later changes of the host's search domains and options.

Port 53 of 127.0.0.53 stays taken. `resolv.conf` cannot name another port, and Docker's translation of it needs connection tracking, which the sandbox avoids for every request.

## `chown -R`

overlayfs copies a whole file when its owner changes, here into memory.

| Option | Result |
| --- | --- |
| `metacopy=on` in the sandbox's mount | Linux 7.3 refuses it: "conflicting options: userxattr,metacopy=on", and without `userxattr`, "metacopy requires permission to access trusted xattrs" |
| The host's root mounts the overlay | Not tried. Every operation on the layers would run with its credentials, a host without root would need a second path, and the archive would have to save redirects |
| An upper directory on disk | Not tried. Written files may be secret, and exist only in memory and in encrypted snapshots |
| **A limit that follows the memory** | Chosen: three quarters of it, and at least the earlier 256 MiB. The files were already charged to it, but no setting could raise their limit |

The last quarter lets a small app get `ENOSPC` before it is killed. The limits of a checkpoint are unchanged, so such an instance boots at each wake.

## System V IPC

| Option | Result |
| --- | --- |
| A namespace for each slot | Root can change its limits in `/proc/sys`, and objects would have to be removed for the next tenant |
| A namespace for each pooled sandbox | Every wake of a directory would pay for it, and an app that now falls back on `ENOSYS` would stop being suspended |
| **A namespace when a sandbox gets an image** | Chosen. It ends with the app. For a directory, the guard's filter refuses the calls, since the slot's filter is installed before the app is known |

The kernel charges segments to the cgroup, attached or not: a program that filled detached segments was killed at its limit of 64 MiB.
The checkpoint used to notice only attached segments. It now asks the kernel, through the stopped root process, for the number of objects of each kind, and refuses any.
Saving them needs their IDs, the undo lists of semaphores, which no interface shows, and `shmat` in the restore. A stop makes a blocked `semop` fail with `EINTR`, as after SIGSTOP.

## Process 1

| Option | Result |
| --- | --- |
| Run the command as process 1 | A pooled sandbox has forked before its app is known, and the restore, the shutdown and the exit status all rely on the init. Not done |
| Give init `CAP_KILL`, so that it can forward signals | User 1000, which init has, could signal a command that runs as root, and other users still could not signal their own |
| **The guard answers `kill(1, …)`** | Chosen. It applies the kernel's permission rule to the caller and the command, and ignores SIGKILL and SIGSTOP. Unlike process 1, a command without a handler gets the default action |
| Mount `/proc/2` on `/proc/1` | `pkill` would find the command twice. Only `environ` joins `fd`, as a mounted symbolic link, so the kernel checks access to the target at each open |

s6-overlay 3 still does not start: its `/init` executes `s6-overlay-suexec`, which exits with "can only run as pid 1". That is from its source and its users' reports; no build was available.
It needs a real process 1, in the boot and in the restore.

## Hosts that cannot run images

The driver's error was clear, but the controller took it for an outage: it retried for 15 s and answered `unavailable`, which the client retries too. The test was stopped after 50 s without an answer.
If the building host had FUSE, the others copied its snapshot and the deploy succeeded. Now each host that a deploy prepares refuses with a code of its own, which fails the deploy at once.
A host that joins a shard later is not checked: refusing there would block the move of every service in the shard.

## Inode numbers

A file's identity was its layer and entry, and only regular files had one. So a layer that occurs twice gave two files one number, and the hard links of a FIFO had two.
The identity now includes the layer's repetition, and every file but a directory has it.

## Checks with real software

Images from Debian packages were deployed and woken three times. PostgreSQL 15 ran `initdb` and answered queries, and Apache's prefork module served with `Mutex sysvsem` and
`ErrorLog /proc/1/fd/2`; both booted at each wake. `tini`, `s6-svscan`, and BusyBox's `syslogd` on `/dev/log` resumed.
Node on musl remains untested, because no build was found in Debian or npm. So does the JVM on musl.
