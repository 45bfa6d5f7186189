# What a host stores, and when it trusts it

## Problem

A host can return with an old, empty or damaged disk. It must never serve an old revision or execute a damaged snapshot, and a wake must involve no controller, no durable write and no full read of the snapshot.

## Records

| Option | Assessment |
| --- | --- |
| Persist records and resume the feed | The first plan. It lets a host restart without a controller, but that host has no admission lease and could not serve anyway. It adds a stored format, an fsync to each deploy and a way to load stale records. |
| Memory only | Chosen. An old disk is harmless by construction. |

The cost is a full load at each start. `cirrus dev` with one host and 20,000 services was ready 1.4 s after its start, controller included (one run, shared machine). A service costs 475 bytes in the gate and the catalog with one revision (`TestDormantServiceCostsUnderOneKilobyte`; all services there share one snapshot key, which the catalog interns). An idle host used the same CPU with 20,000 services as with none: 4.4 ms per second.

Usage first had a bbolt ledger on each host (commit 9723e4f). It was replaced, unmeasured, by increments that are pushed to a controller: the ledger died with the host, and a query would have had to find every host to which the service had ever spilled.

## Snapshots

A checksum at each wake reads the whole file, which defeats a mapped restore. A checksum only at download misses a file that is damaged later. The store verifies once per process, in the background, and each wake compares inode, size and change time in one `stat` call. This does not detect a disk that later returns wrong bytes for an unchanged file. The time of last use for garbage collection is kept in memory, since touching the file would change its change time.

A missing snapshot is downloaded before it is rebuilt: a download needs no controller and preserves the state that the app computed at boot.

## What was wrong at first

- A snapshot can verify and still fail to restore, when a system library that it maps has been upgraded. The driver reports that after `Restore` has returned, and the first version only deleted the file on a synchronous error. Deleting alone would have looped too, by downloading the same file from a peer. Such a snapshot is now rebuilt. Found by reading the driver. Checked by replacing an executable under `/usr` in a private mount namespace: the four wakes that met the change were answered after a rebuild, in 125 to 155 ms.
- The collector runs only after a change, so that dormant services cost no CPU. A file that an instance was using during that pass stayed until the hourly pass. Found by `TestFilesOfADeletedServiceAreCollectedAfterItsLastStream`.
- A full disk was reported as a transient error, so the client retried and the test of the failing deploy took 147 s. With `resource_exhausted` it takes 4 to 11 s.

## An upgrade that changes the snapshot format

I upgraded a running cluster (3 controllers, 3 hosts, 2 routers) from c225c25, one node at a time, with streams open and Go, Node, Python and Java services waking throughout. Nothing failed, but one Java wake waited 4.6 s for a boot. Each host deleted its snapshots and was ready about a second later, so an operator could empty every replica within seconds.

`/readyz` now waits for the first pass of the prefetch after a change of class. One host rebuilds at a time, and later ones can download from it. That did not remove the wait (5.9 s in the next run), because the rebuilding host is still a home. Keeping its homes elsewhere until it is done was not built.
