# Wakes of real apps against CRIU and a cold exec

## Problem

The goal is a whole wake in at most half the time that the best peer needs. The only side-by-side figures (entry 002) were
of a prototype and synthetic apps, with cached images, no router and CRIU's default options.

## Result

**The goal is met at the median for single wakes (2.0x to 2.5x in two runs), and missed in three of four measurements of bursts (1.5x to 2.1x).**
A client that goes on to request every route finishes sooner with CRIU. A cold exec of the Go app beats Cirrus in three of four cases.

## Method

`cirrus-bench compare-wakes`, which `bench/README.md` describes, on one 8-vCPU AMD EPYC VM with Linux 7.3 and no other load.
CRIU is release 4.3.1; Debian 12 has 3.17.1, and conda-forge had none. There are 42 services, seven for each app, each with its own image
and without a database. Both systems warm each of the five routes 50 times. All of Cirrus's services were clones.
The systems alternate for three rounds, so each cell has 126 wakes, 21 for each app, and its p99 is the second-slowest wake.

| CRIU does not pay for | Cirrus does not pay for |
| --- | --- |
| Routing, TLS and HTTP/2. The client connects to the app's port, and retries every 0.2 ms | Creating the sandbox, which comes from its pool |
| Decryption and authentication of the image | Starting a program: `criu --version` takes 2.5 ms, fork included, which a running service could save |
| A sandbox, a cgroup or a CPU limit. It creates only PID and time namespaces | The router's CPU time on the host's four CPUs. The router runs beside the client |
| The start of the `lazy-pages` daemon, and the CPU time of `prefetch`, which runs beside the client | Its first three wakes, from which it learns working sets. The first is reported below |

"From disk" evicts the image and the app's files from the VM's page cache. Directory entries and `/usr` stay cached, and
the hypervisor's cache is unknown. The peers got the heap and thread sizes that a host sets, and no MPTCP, io_uring or JVM performance file.

## Figures

Milliseconds from the start to the response head, with nothing subtracted. The apps' columns are medians. No request failed.
The factor in each case is the median of CRIU's best configuration divided by that of Cirrus.

### First run, at 54b2203

| Case | System | p50 (range of rounds) | p99 | Express | Next.js | FastAPI | Django | Java | Go |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| From disk: **2.3x** | cirrus | 22 (21–24) | 72 | 14 | 39 | 22 | 25 | 30 | 14 |
|  | criu eager | 55 (53–67) | 228 | 49 | 126 | 49 | 109 | 68 | 32 |
|  | criu lazy+prefetch | 74 (67–78) | 257 | 71 | 199 | 65 | 111 | 89 | 29 |
|  | criu lz4+prefetch | 51 (47–60) | 127 | 42 | 94 | 42 | 89 | 58 | 31 |
|  | exec | 298 (273–344) | 1175 | 311 | 961 | 315 | 347 | 236 | 26 |
| Cached: **2.0x** | cirrus | 22 (20–26) | 64 | 14 | 36 | 21 | 24 | 27 | 10 |
|  | criu eager | 44 (43–44) | 112 | 37 | 81 | 36 | 66 | 54 | 16 |
|  | criu lazy+prefetch | 49 (42–53) | 111 | 38 | 101 | 36 | 71 | 56 | 18 |
|  | criu lz4+prefetch | 50 (45–53) | 104 | 42 | 92 | 40 | 80 | 56 | 19 |
|  | exec | 277 (265–293) | 890 | 248 | 803 | 319 | 312 | 210 | 7 |
| From disk, seven at once: **1.8x** | cirrus | 61 (58–64) | 118 | 50 | 93 | 75 | 68 | 89 | 41 |
|  | criu eager | 107 (101–124) | 264 | 92 | 169 | 69 | 183 | 131 | 59 |
|  | criu lazy+prefetch | 146 (127–157) | 341 | 133 | 216 | 98 | 165 | 157 | 106 |
|  | criu lz4+prefetch | 138 (131–144) | 222 | 119 | 194 | 125 | 184 | 142 | 91 |
|  | exec | 514 (481–579) | 1419 | 549 | 1142 | 400 | 529 | 579 | 36 |
| Cached, seven at once: **1.7x** | cirrus | 46 (42–50) | 124 | 32 | 86 | 51 | 39 | 77 | 26 |
|  | criu eager | 78 (73–85) | 146 | 67 | 120 | 70 | 107 | 85 | 42 |
|  | criu lazy+prefetch | 86 (79–87) | 191 | 68 | 149 | 75 | 119 | 94 | 43 |
|  | criu lz4+prefetch | 121 (118–123) | 208 | 99 | 172 | 110 | 164 | 133 | 66 |
|  | exec | 485 (468–509) | 1205 | 437 | 1048 | 426 | 537 | 588 | 12 |

### Second run, at 32d69b0

That commit makes misses cheaper. CRIU's single restores were also up to a tenth faster in this run, so the runs do not measure that change.

| Case | System | p50 (range of rounds) | p99 | Express | Next.js | FastAPI | Django | Java | Go |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| From disk: **2.5x** | cirrus | 18 (17–20) | 47 | 13 | 28 | 18 | 20 | 22 | 12 |
|  | criu eager | 53 (50–54) | 213 | 47 | 134 | 45 | 102 | 63 | 32 |
|  | criu lz4+prefetch | 46 (42–46) | 99 | 39 | 87 | 37 | 75 | 51 | 29 |
| Cached: **2.3x** | cirrus | 18 (17–20) | 46 | 11 | 26 | 18 | 19 | 22 | 8 |
|  | criu eager | 41 (39–41) | 92 | 35 | 81 | 34 | 60 | 48 | 16 |
|  | criu lz4+prefetch | 45 (42–45) | 99 | 39 | 85 | 37 | 72 | 53 | 17 |
| From disk, seven at once: **2.1x** | cirrus | 51 (49–53) | 111 | 34 | 78 | 63 | 63 | 64 | 27 |
|  | criu eager | 108 (89–124) | 275 | 68 | 153 | 68 | 168 | 125 | 68 |
|  | criu lz4+prefetch | 134 (114–140) | 230 | 109 | 182 | 109 | 177 | 137 | 85 |
| Cached, seven at once: **1.5x** | cirrus | 54 (48–54) | 118 | 31 | 77 | 59 | 57 | 71 | 21 |
|  | criu eager | 78 (76–87) | 139 | 72 | 112 | 61 | 100 | 78 | 55 |
|  | criu lz4+prefetch | 121 (115–125) | 191 | 103 | 170 | 110 | 171 | 136 | 60 |

### Image sizes

| MB | Express | Next.js | FastAPI | Django | Java | Go |
| --- | --- | --- | --- | --- | --- | --- |
| CRIU | 26 | 93 | 27 | 86 | 38 | 4.4 |
| CRIU with LZ4 | 7.1 | 27 | 8.9 | 28 | 12 | 1.0 |

Cirrus's images have 0.8, 6.8, 9.4, 13, 21 and 32 MB; their file names do not identify the app. That is 83 MB for the six, against 84 and 276.
Learned working sets add 0.2 to 8 MB each, 20 MB for the six.

## Where Cirrus loses

The figures are from the first run.

- **The requests after the wake.** One request to each route took 56 ms in all after a single wake from disk, and 30 ms when repeated. Each has a new TLS connection.
  After CRIU's restore they took 9 ms both times. So about 26 ms are deferred, of a lead of 29. The wake and those five requests took 78 ms against 62, and in a burst 169 against 129.
  In the second run they took 61 against 52, and 146 against 128.
  A host learns only the pages that are missed before the first response, so later wakes do not improve. Loading the other routes' pages after the first response is the next thing to try.
- **A small static binary.** A cached exec of the Go app takes 7 ms against 10, and in a burst 12 against 26, or from disk 36 against 41.
- **Some apps in a burst.** FastAPI from disk took 75 ms against CRIU's 69. Cached, Java's lead was 77 against 85.
- **The first wake after a deploy** took 55 ms against CRIU's 51. In the three other runs it took 22, 25 and 31 ms.

## CRIU's configurations

An earlier run on the same VM chose three of nine configurations: 14 services, two rounds, median ms.

| Configuration | Disk | Cached | Disk, seven | Cached, seven |
| --- | --- | --- | --- | --- |
| `eager` | 54 | 45 | **81** | 78 |
| `prefetch` | 67 | **37** | 114 | 84 |
| `direct` | 111 | 94 | 138 | 133 |
| `lazy` | 65 | 42 | 127 | 89 |
| `lazy+prefetch` | 60 | **37** | 107 | **75** |
| `lazy+lz4` | 149 | 138 | 198 | 211 |
| `lz4` | 44 | 42 | 125 | 106 |
| `lz4+direct` | 48 | 39 | 120 | 105 |
| `lz4+prefetch` | **40** | 43 | 127 | 114 |
| Cirrus at b403ddb | 20 | 19 | 52 | 41 |

Cached, `prefetch` has no effect, so its distance from `eager` is noise; their means were 42 and 43.
One round of CRIU's development branch (a0b39d2f1) gave at best 54, 49, 120 and 85 ms, beside Cirrus's 29, 23, 62 and 57.
That branch can also map memory from an external provider, of which it includes only a mock. That was not tried, nor were huge pages for all memory.

## Wrong guesses and pitfalls

- `--lazy-pages` was expected to be CRIU's best mode. It is no faster on these heaps, and doubles Next.js's time from disk.
- CRIU caches its probes of the kernel only if `/run` is a tmpfs, which it was not on the development machine. The benchmark now refuses to run without that cache.
- **Cirrus has no cached case for images**, since it bypasses the page cache. The kernel's counters showed 16.5 MB of reads for each wake from disk, with its further requests, and 16.0 MB "cached".
  For `eager` they showed 56 and 0.5 MB, for an exec 4.7 and 0.8, and for `lz4+prefetch` 17.5 and 6.9. The last is unexplained; it includes the untimed read that caches the image.
- In the two earlier runs the idle timeout was 1 s, so Cirrus stopped instances during timed wakes while the peers were killed between them. It is now 7 s, about the length of a pass.
