# 1800: An image as the root of a sandbox

## Problem

An app ran on the host's `/usr`. Ten of 21 real apps needed relocated packages, a tenant could not add a library, and
an upgrade of the host invalidated snapshots. An image must become the root without giving up the pool of prepared sandboxes or verified reads.

## What serves the lower layers

A prototype timed a mount and a workload in a 267 MB Node image and a 185 MB Python image. "Wake" replays the 15 MB of file pages that a restored Node
had mapped, "Node" requires Express, and "Python" imports `http.server`. Each cell has the medians in ms for a warm image, an unused image on a cached base, and
evicted backing files. Cells have 15 samples, or 5 for Python and from disk. The load average was 57 to 467, so only a column is comparable.

| Lower layers | Wake | Node | Python |
| --- | --- | --- | --- |
| Extracted on ext4 | 3.0 / 3.1 / 18 | 341 / 355 / 509 | 243 / 213 / 280 |
| erofs, flat | 3.4 / 15 / 115 | 343 / 394 / 544 | 229 / 237 / 442 |
| erofs metadata over extracted files, like composefs | 2.9 / 3.3 / 25 | 341 / 350 / 569 | invalid |
| FUSE, one merged tree | 3.8 / 9.6 / 65 | 352 / 455 / 887 | 232 / 299 / 441 |
| **FUSE, a base and one tree** | 3.8 / 11 / 64 | 349 / 347 / 942 | 231 / 221 / 424 |
| FUSE, a base and five layers (Python: three) | 4.2 / 32 / 106 | 332 / 508 / 1,030 | 235 / 298 / 470 |

The kernel's file systems are faster when cold, but verify nothing on a kernel without fs-verity, and erofs refuses a user namespace.
A cold FUSE layer costs about 5 ms, so layers are merged into at most two trees. A host without FUSE refuses images: a fallback of hard links
would be a second implementation, with one owner and no verification.

## `chroot` or `pivot_root`

`chroot` took 6 µs. `pivot_root` took 781 µs on a machine with 3,239 threads, all of which it visits. The overlay is first moved to `/`, so that the host reads the
app's paths from `/proc` without a prefix, and `..` leads nowhere.

The init of a pooled sandbox has forked before the image is known, so it keeps the old root. It is not dumpable, and the image's root lacks `CAP_SYS_PTRACE`, so `/proc/1/root` is closed.
The checkpoint and the Java warm-up used init's root, and now use the app's. Images often log to `/proc/1/fd/1`, so a directory of links to the command's descriptors covers `/proc/1/fd`.

## What replaces the image's files

| Option | Result |
| --- | --- |
| A generated top layer with the mount points | Rejected. Its `/etc` would hide the owner and mode of the image's, and every lookup would visit a third layer |
| Generated entries in the private tree | Chosen. A directory of the image keeps its attributes, and a link or file in its place is replaced |
| `/tmp` as the scratch directory, as in the prototype | Rejected. Images have files in `/tmp`, and some use it as `WORKDIR`. The scratch directory is `/dev/shm` instead |
| Read-only mounts of `/etc/hosts` and `/etc/hostname` | Landed first, and replaced: entrypoints append to `/etc/hosts`. A boot now writes them into the overlay |
| A mount of `/etc/resolv.conf` | Rejected. The host replaces that file by a rename, which a mount would miss. It was a link into the platform's directory, until [1804](1804-container-conventions.md) |

The host adds a clone's name to `/etc/hosts`, inside an `os.Root`. The stub could not: it still has its capabilities then, and would follow a link that the app had left.

With `/tmp` and `/run` in the overlay, its archive had to learn hard links, FIFOs and sockets. Directories gained that too.
Four tests had used a FIFO as their example of state that cannot be saved, and now use a deleted directory, a terminal or a sparse file.
The archive's limit of 32 MiB for a suspension now covers an image's `/tmp`. It stays, because the host extracts the archive, and so its pages are not charged to the instance.

## What assumed the host's files

| Code | For an image |
| --- | --- |
| The check of mapped system files, the retained copies and the source watch | Off. An image's file can have the path, size and time of the host's |
| Residency | Covers the files of a base, through a stub: a thread of the host must not wait for its own FUSE server. The stub opens only cached paths, so it cannot make the host rebuild a deleted base. Such a lookup also failed in 5 of 250 test runs while other sandboxes mounted, and in 1 of 400 with 16 immediate attempts, so a file is dropped only after ten failed refreshes. The gain under memory pressure is not measured |
| The wrapper of `node` | Off, since BusyBox and older coreutils lack `env -S`. The preload in `NODE_OPTIONS` remains |
| The layer of Python bytecode on the host's disk | Off, since that layer has one owner. Bytecode is part of the archive |
| The search for V8's isolate generator | It assumes glibc's `malloc`, and found nothing silently. It now reports a hazard without glibc |
| The exports of HotSpot | It assumes glibc's loader. Unchanged, since no JVM for musl was available for a test |

## Checks with real software

Images from Debian packages were deployed and woken three times, with a counter in their memory or files. These resumed each time: Node through `chown` and `gosu`;
gunicorn with a named `USER`; nginx with a root master; Apache with PHP; a JVM; a static Go executable; and PHP's server below `tini` and `runuser`, `dumb-init` and `su`, `sudo`, and `setpriv`.
The JVM also cloned. supervisord boots at each wake, because it binds its socket to a temporary name and deletes that.
