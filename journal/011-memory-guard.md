# The memory guard

## Problem

A restore maps the app's anonymous memory from a file. On such a mapping
`MADV_DONTNEED` brings back old bytes instead of zeros, `MADV_FREE` and
`MADV_WIPEONFORK` fail, and `mremap` growth exposes the file's next bytes. Runtimes
rely on the anonymous behavior. With conversions turned off, all six seeds of the
differential test failed, and so did the Go server's heap check.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Copy all memory | 130 to 190 ms at 200 MB: see [012](012-mapped-or-copied-restore.md) |
| userfaultfd | About 100 µs a fault in the prototype |
| `SECCOMP_RET_TRAP` with a handler in the app | The app owns its signal handlers and masks |
| A helper thread in the app | Does not exist in a child that the app forks later |
| A permanent tracer | Every signal would stop the app, and Go preempts with signals |
| Seccomp notification, with ptrace only for a conversion | Chosen |

## Design

The guard keeps no state. Each restored process maps one page of its image at a fixed
address, and the guard compares the inode there with those of the call's range. Forks
inherit the marker and `execve` removes it. One filter therefore serves every instance
that a sandbox slot ever runs, and a wake compiles no BPF.

The price is that calls on memory from after the restore also reach the host. A filter
with one image's address ranges would avoid that, but would have to be installed at
each wake.

| One `MADV_DONTNEED` of a page, three runs on an idle machine | µs |
| --- | --- |
| Nothing to convert | 32, 38, 40 |
| With a conversion | 206, 280, 306 |

A conversion took only 117 µs on a busy machine, which suggests that most of the time
goes to waking idle virtual CPUs for its three ptrace stops.

## Cases beyond the prototype

- `mremap` needs its range to be one area. A restore, and later conversions, divide
  what was one area, so the guard also joins anonymous neighbors.
- Other threads may write to a range during an in-place `mremap` or
  `MADV_WIPEONFORK`, so those two stop all threads while the content is copied.
- On a private mapping of a real file, `MADV_DONTNEED` must bring back that file's
  bytes. Its modified pages are therefore copied, not mapped. That rule made a Java
  wake spend 13 ms on mappings instead of 2 (loaded machine), because the JVM
  relocates its 11 MB class archive. Executables, libraries and class archives are
  now exempt, for the pages that were modified.
- Runtimes ignore `madvise` errors, so a failed conversion kills the process. Under a
  load test the host ran out of descriptors, which would have killed healthy apps
  this way. The guard now retries for 10 s.

## Evidence

`TestMappedMemoryBehavesLikeCopiedMemory` runs 150 random operations (discard, free,
protect, resize, move, wipe, fork) in a process that was never restored, and in eager,
mapped and reordered restores, and compares each result and checksum. 200 seeds passed
(`-seeds 200`).
