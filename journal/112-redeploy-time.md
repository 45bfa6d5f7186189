# The time of a redeploy

## Problem

`cirrus-bench commands` took almost as long to redeploy a 500 MB app with one changed file as to deploy
a new one. The client uploaded 1 MB, but each of three replicas downloaded, wrote and synced all 20,000
files, and two of them began only when the builder had finished.

## Options

| Option | Result |
| --- | --- |
| Copy unchanged files from the previous artifact | Not built: saves the network, but writes and syncs 500 MB |
| Reflinks | Not built: ext4 has none |
| A layer of changes in the overlay mount | Not built: adds a mount to every wake |
| Hard links | Chosen: `artifact/reuse.go` |
| Other replicas download during the build | Chosen: `PrefetchArtifact` |

A hard link shares its modification time, which came from the artifact's digest. It now comes from the
file's own blobs. So it is still equal on all hosts, with or without a base, and still changes with the content.

The host needs no previous manifest. It hashes the base's files at the new manifest's paths, and links those whose
blobs match. That costs 0.8 CPU seconds for 500 MB, and keeps a damaged file from passing to every later
revision. The base belongs to the same service, and no symbolic link in it is followed. Linked content is already
durable, so only directories and new files are synced.

## Measurements

`cirrus-bench commands`, with 3 controllers and 3 hosts on one disk and a warm page cache. Each figure is the median of
three deploys, in seconds, with the load average of the shared 32-core machine in brackets. The versions alternated, but
the load fell throughout, which favors the later columns. The third round is the fairest.

| 100 MB, 4,000 files | Round | Before | Hard links | Hard links and prefetch |
| --- | --- | --- | --- | --- |
| One file changed | 1 | 7.10 (299) | 1.84 (254) | 1.49 (230) |
| | 2 | 3.99 (206) | 1.07 (182) | 0.76 (162) |
| | 3 | 1.65 (130) | 0.85 (113) | 0.72 (108) |
| Every file new | 1 | 9.47 | 6.16 | 5.39 |
| | 2 | 7.34 | 5.11 | 2.08 |
| | 3 | 2.40 | 2.55 | 1.79 |

In an earlier round, at loads of 623, 254 and 163, the prefetch was slower for one changed file: 6.44, 1.03 and 1.52.

| 500 MB, 20,000 files; one round | Before (89) | Both changes (31) |
| --- | --- | --- |
| One file changed | 7.02 | 2.35 |
| Every file new | 9.79 | 12.09 |

So a new 500 MB app gained nothing here; the slowest deploy took 12.9 s in both. The probable limit is six copies
on one disk. Separate disks were not measured. Six revisions of that app take 556 MiB on a host, where each had taken about 500.

## What remains

- A redeploy that took 1.9 s spent 0.35 s in the client's scan, 0.1 s on upload and storage, 1.0 s on hashing and linking,
  and 0.4 s on the boot and two trial restores. Linking is the largest CPU cost, at 47 µs a file in one directory.
- A one-file Python app deploys in 0.5 s at a load of 77, nearly all of it that boot.
- `cirrus status` took 56 ms, and `cirrus version` 48 ms. The cost is the start of a process that links etcd: 350 package
  initializers and 2,400 page faults. A separate client executable would avoid it; it was not built.
- Derived times have no order. A server that validates only by `If-Modified-Since` can answer 304 for a changed file,
  as it could before. Files of one artifact now differ in time, so a tool that compares them may rebuild at boot.
  Keeping real times would fix both, but a fresh checkout would then share neither snapshots nor inodes. Journal 140 does so.
