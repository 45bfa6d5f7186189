# Snapshots that contain secrets

## Problem

A snapshot holds the app's memory, and so its secrets. It must be protected at rest, but a restore maps the file, so the kernel must see plain bytes.

## Options

| Option | Assessment |
| --- | --- |
| fscrypt or dm-crypt | Ideal for speed, since pages are decrypted on demand. Both need a prepared file system or root, so the default would be unprotected. Not built. |
| Inject secrets after the restore | Unmodified apps read them at boot. Not built. |
| Decrypt pages on demand with userfaultfd | The restore prototype measured about 100 µs per fault, and it was refused without root. Not built. |
| Decrypt into a directory in `/dev/shm` | Built first (commit 7adee82). Plain files outlive a SIGKILL of the host. |
| Decrypt into memfds, with an LRU cache | Chosen. The plain form dies with the process, and the cache does what the page cache does for other snapshots. |

The key comes from a controller at start and is never on the host's disk. That costs no availability, because a starting host needs a controller anyway. The secrets' values are appended to the plain snapshot before encryption, so that a wake can redact the app's output without a controller. Revisions without secrets pay nothing.

## Measurements

Cold time to first byte through a router, p50/p90 ms. Go test app, four distinct images woken in turn, 60 wakes each, files in the page cache, 32-core VM at a load average of 55 to 80 from other work.

| Image | No secret | Secret, cached | Secret, cache size 0 |
| --- | --- | --- | --- |
| 2 MB | 4.8/7.3 | 4.4/6.7 | 7.8/10.7 |
| 212 MB | 4.9/8.3 | 4.4/6.5 | 269/290 |

A hit is free and a miss costs about 1.3 ms per MB. I expected the miss to scale with cores, so the format has independent 256 KiB chunks. It did not scale beyond four workers (`BenchmarkDecryptIntoMemory`, 200 MiB, three alternating runs, ms):

| Variant | Runs |
| --- | --- |
| 4 workers, `pwrite` (kept) | 189, 189, 188 |
| 8 workers, `pwrite` | 192, 236, 224 |
| 8 workers, decrypting into a populated shared mapping | 164, 193, 173 |

The mapping avoids the inode lock and a copy and gains under 10% on average, so the limit is probably the allocation of the memfd's pages; I did not profile it. The effort went into the hit rate instead: the default size grew from 1 GiB to an eighth of the memory, and snapshots that a host merely replicates are evicted first. Before that, a restarted host verified its homes first and then evicted them with the other replicas.
