# What each generation writes

Figures are from the driver alone, with booted apps of `bench/realapps`, two routes, and images evicted from the page cache. The machine's
load average was 100 to 290, so sizes are reliable and times are not.

## Unchanged pages

The first version referred to the base only for Cold pages, and so stored the whole working set again. Now a page that is Hot in both files is a
reference too, and a wake decodes the base's Hot tier beside its own.

| | Express | Next.js | FastAPI | Django | Java | Go |
| --- | --- | --- | --- | --- | --- | --- |
| Full image, MB | 6.0 | 18 | 8.9 | 31 | 9.1 | 0.2 |
| A generation with Cold references, MB | 3.3 | 10–13 | 6.2 | 9 | 6 | 0.2 |
| With Hot references, MB | 1.1 | 4–8 | 1.7 | 3.6 | 1.8 | 0.2 |
| Host CPU of a suspension before, ms | 70–85 | 190–245 | 106–128 | 162–221 | 106–141 | 24–55 |
| After, ms | 39–52 | 114–159 | 40–61 | 107–126 | 73–84 | 26–30 |

The second CPU row includes two changes that were not measured alone: fewer reads of `/proc` while waiting for an injected call, and a smaller guess at the first working set (below).
A wake now also decodes base pages that have since changed.

A full image replaces the base once the unchanged pages that had to be copied add up to half its size. It is not in those rows, and came about
every 10 to 15 generations in the first version. Extrapolated to 16,000 suspensions a day, the rows give 3 GB for Go, 18 to 29 GB for Express, FastAPI and Java, 58 for Django and 64 to 128 for Next.js, before full images.

## The working set

Hot is what the pager loaded during the last wake. A page that was then never mapped leaves with probability 1/4. Only pages whose content changed are pre-faulted, because
pre-faulting makes a page private, and the set would otherwise sustain itself.

- Wrong guess: marking a boot's first 8 MB Hot, and letting unused pages decay. Fault-around maps neighbors, so they decay slowly. It is 3 MB now, which covers a Go app.
- A boot's first image has no working set, so its resume misses 500 to 1,450 pages. Reading the file ahead won six of six pairs: Express 212 → 136 and 120 → 85 ms, FastAPI 286 → 215 and 232 → 171, Java 278 → 217 and 256 → 112.
  Loading everything might be faster, but the pager would learn nothing. Not tried.
- Wrong guess: that a resume needs no `ReadSet`. It also drives the readahead of the app's own files. With the executable evicted, Go's median wake went from 24, 30 and 27 ms to 12, 15 and 13.

## 1,000 generations

`go test ./internal/driver/process -run TestGenerationsKeep -generations 1000`: 16 MB of random pages, of which each request rewrites 16 and discards one, with files, a pipe, one
connection and a job in every third sleep. Every answer was right, and no more than two images remained after a suspension.

| Generations | Median wake, ms | Largest disk use, MB | Mean written, MB |
| --- | --- | --- | --- |
| 0–99 | 33 | 23.9 | 3.6 |
| 450–549 | 32 | 23.7 | 3.4 |
| 900–999 | 27 | 23.6 | 3.4 |
