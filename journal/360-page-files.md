# 360: Snapshots as encrypted chunks

## Problem

A snapshot with secrets was decrypted whole, at 1.3 ms per MB, unless a bounded cache held its plaintext. Every real
service has a secret, and 300 services of 20-90 MB do not fit in a cache. Without secrets, a wake read 36-48 MB for a
working set under 10 MB.

## Options

A prototype compared these on real apps (overhead p50 / p99 in ms, 4 cores, from disk, encrypted):

| Design | Express | gunicorn | Why not |
| --- | --- | --- | --- |
| Whole-file decryption | 164 / 219 | 153 / 236 | |
| **Chunks through FUSE** | 7 / 18 | 15 / 47 | |
| Chunks through userfaultfd | 7 / 16 | 11 / 35 | A dead server means silent zeros; without root, system calls fail on cold pages |
| fscrypt | 11 / 27 | 30 / 77 | Needs root, and does not authenticate |
| All chunks into a memory file | 39 / 142 | 41 / 156 | Kept for machines without `/dev/fuse` |

## Decisions

- **A page file is a container below the image.** The image keeps one logical offset space, so the checkpoint, the plan and
  the guard did not change. The same container stores boot plans, learned working sets and suspended generations.
- **The working set is a tier, not a position.** The old format moved used pages together, which split segments and needed a
  gap of 16 pages to bound the `mmap` calls. A tier is exact and splits nothing.
- **Every snapshot is encrypted**, so there is one path. In the prototype AES-GCM was 0.15 of the 1.4 ms per MB, and its tag
  replaces the checksum. It also closes a gap: a bit that flipped after the verification used to reach the app.
- **No page is stored twice.** The prototype kept Hot pages in the Cold chunks too, and its files were 40-47% of the image.
- **LZ4 in all tiers.** zstd would give 25-30%, but decodes three times slower, and a full collection reads most Cold pages.
- **The index is at the end, in extents.** The first read of 64 KiB usually has it, and a dormant snapshot keeps no index in memory.
- **Blocking `O_DIRECT` reads on more goroutines than cores**, not Linux AIO. On one core, one goroutine instead of three
  took 18.0 against 15.7 ms to load Django, and 32 against 24 for Java.
- The secrets' values stay in the open snapshot, for the redaction of logs. Reading them at a wake would add a serial disk read.

| MB | Express | Next.js | FastAPI | Django | Java | Go |
| --- | --- | --- | --- | --- | --- | --- |
| Logical image | 21 | 66 | 28 | 88 | 33 | 5.8 |
| Stored | 7 | 22 | 9 | 32 | 11 | 1 |

## Files written during boot

They were extracted once to tmpfs if the app had secrets, and the decrypted cache bounded that. Now such a layer exists only
while an instance runs. That added 11 ms to each wake of Django on a loaded machine, all for `__pycache__`. Bytecode
of the artifact's own sources is no more confidential than the artifact, so a layer with nothing else stays on the disk. An app with
secrets that writes many other files still pays at each wake. Serving the layer through FUSE would remove that.
