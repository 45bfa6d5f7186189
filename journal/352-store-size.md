# 352: The store with ten revisions for each service

## Problem

Earlier benchmarks had one revision for each service and no environment. With 200,000 services of 10 revisions and 2 KiB of environment, the database measured
8.4 GiB, above the 8 GiB at which deploys are refused. Each revision had its own copy of the environment, and the file was nearly twice the size of its values.

## Options

| Option | Result |
| --- | --- |
| Raise the limit | Each start verifies the whole file, and a new controller downloads it. Rejected on paper |
| Compress each spec | Tokens and ciphertexts hardly compress, and the keys remain. Rejected on paper |
| Store each environment once, by hash | Needs reference counts, adds keys, and one changed variable makes a whole copy. Rejected on paper |
| One compressed record for each service | A service can retain over 100 revisions of 128 KiB, more than a transaction holds |
| **One compressed record for each 16 revision numbers** | Chosen. At most about 2 MiB, and ten consecutive revisions span one or two |

A secret that a deploy sets to its previous value now keeps its ciphertext, since a new one would not compress.

The leader moves the first release's specs in the background, also in a full store. A read tries the old key first and then the block, so it misses no moving spec.
The file does not shrink afterwards; bbolt reuses the pages. Backups have version 2, and version 1 still restores.

## Measurements

`BenchmarkStoreSize` with 200,000 services, on tmpfs with `-cpu 8`. Values are random, and each revision changes one of 32 variables. Its revisions 1 to 10 share
one block; a service whose ten span two stores its environment twice. The 32 cores had a load average of 100 to 235, so **the times are rough**. The first three
rows ran at the same time, once each except the third. A restart covers verification, etcd, the mirror, the feed's hub and the catalog.

| Each revision has its own artifact record | Database, MiB | Live heap, MiB | Restart, s | Its CPU, s |
| --- | --- | --- | --- | --- |
| Before | 8,668 | 2,353 | 127 | 309 |
| + blocks | 1,732 | 2,067 | 86 | 151 |
| + the catalog keys its maps by hash | 1,733, 1,732 | 1,726, 1,726 | 82, 80 | 148, 150 |

My first version of the benchmark omitted the artifact records, and left its large transactions in etcd's log, which inflated the heap:

| No artifact records | Database, MiB | Live heap, MiB | Restart, s |
| --- | --- | --- | --- |
| Before | 8,649, 8,636 | 1,398 | 42, 90 |
| Blocks | 1,573 | 1,110 | 41 |
| Blocks, with every variable changed in every revision | 3,275 | 1,111 | 45 |

Migrating those 2,000,000 specs took 372 s.

## What remains

I expected the specs to explain the restart. They explained half of its CPU. 2,000,000 artifact records are now 71% of the keys. In a profile at 40,000
services, garbage collection took 46% of the restart's CPU, etcd's key index 17%, loading the mirror 13% and verification 9%. The next step is to pack the
artifact records, which changes the unit on which deploys and the collector synchronize. The first repair pass over that many artifacts was not measured.
