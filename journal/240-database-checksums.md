# Checksums for the controllers' database

## Problem

bbolt has a checksum only on its two meta pages. In the first release, one flipped bit changed a stored
environment variable, the next deploy derived a revision from it, and Raft replicated the result. A truncated
file crashed every start.

## Options

| Option | Verdict |
| --- | --- |
| etcd's `HashKV` comparison between members | Not built. It needs three running members to name the wrong one, and runs after the value has been used |
| A checksum of the file at shutdown | Not built. A crash leaves none |
| A CRC of key and value in each record | Kept, for reads. It cannot see a lost row, a changed revision or a changed tombstone, which revives a revoked token |
| A sum of the hashes of all live records, maintained from the watch and saved each second | Kept, for the start and the scrub. It also covers records of the first release |
| A verified checkpoint plus log replay at every start | Not built. It would repair a single controller of any age, at the price of a second copy of up to 8 GiB |

Records in the mirror are not rewritten to add the CRC, because their store revision is a generation or an
incarnation. Only specs and operation logs are.

Repair prefers the leader, through the existing path of a learner. Without a leader, the member gets a copy
of its log without snapshot records and no database, which etcd replays from index 1. It forgets nothing, so it
may vote; three controllers whose databases were all emptied recover this way. `cirrus recover` also does the
reverse, a new log for an intact database. That is not automatic, since the log may have had more.

## What went wrong

- **bbolt cannot check its own file.** The plan was `Tx.Check` under `recover`. Its source shows that, without a
  stored freelist, it walks the tree on a second goroutine that has no `recover`. `boltfile.go` reads the format with
  bounds checks instead, and the test compares it with bbolt.
- **etcd's `ConcurrentReadTx` has a stale buffer after a commit.** The cached copy is refreshed only by the next write. The
  saved index was 80 to 122 instead of 154, which silently disabled the comparison of the member list. The flip test
  found that; my first guesses, a wrong meta page and a bug in the hash, were both wrong. The same buffer can repeat rows of a range.
- **A false alarm reached main.** A new member writes an empty storage version and then the real one, and the
  buffer can show both. A healthy controller restarted once, 10 s after its start. It lost nothing, because
  the check at start reads the file and decides alone.
- **Replay depends on configuration.** etcd checks `MaxLearners` when it applies an entry. `cirrus recover` had the default
  of 1, rejected a historical second learner and panicked.

## Measurements

Every bit of a 41,933-byte database was flipped in turn (`go test ./internal/controller/dbcheck -run Flipped -flips 1000000`).
82,597 of 335,464 flips were detected. After each other one, bbolt accepted the structure and read the same
current records and metadata, apart from four values that etcd replaces. Such flips are in unused space or superseded versions.

100,000 transactions of three 500-byte records, alternating, on 32 cores at a load average of 160 to 250:

| | Without the monitor | With it |
| --- | --- | --- |
| CPU per transaction | 254, 257, 251 µs | 322, 406, 392 µs |
| Wall time | 10.1, 11.0, 9.6 s | 14.2, 15.6, 24.0 s |

At 1,000 deploys a second that is at most 15% of a core. Verifying the resulting 200 MiB took 1.2 to 1.7 s, and
replaying its log 9.0 s.

## Remaining gaps

After a crash, the last second of records has only the CRCs and a check for gaps in the revisions. The member
list is unchecked if an entry other than a transaction falls in that second. The log is verified only at start.

## A full store

etcd's quota raises an alarm that refuses every transaction with a put, and deleting a service puts a tombstone. The
quota is now 10 GiB, and the store itself refuses new keys in the tenants' tables above 8 GiB in use. Deciding by key
needs no flag at the call sites, and costs a read only while the store is full. A store that the first
release filled is below the new quota, so its alarm ends at start.
