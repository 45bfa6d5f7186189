# 1562: The suspicions that had no recorded outcome

**Found by** comparing the list of suspected bugs and weak tests at `2161006` with this journal. [534](534-router-suspicions-without-a-fix.md) and [828](828-suspicions-about-admission-and-forwarding.md) have others.

## Suspected bugs

Each ran on real nodes of `ff30db71`, on a shared machine with load averages of 5 to 100. That is far below the load at which the JVM's exit and the slow deploys were seen.

| Suspicion | Attempt | Result |
| --- | --- | --- |
| Restores fail on a CPU with protection keys ([303](303-kernel-state.md)) | A Node app that has a key compiles JavaScript and WebAssembly in each request. A Python app protects a page against writes | All 30 wakes of the clone and all 30 with suspension answered correctly. The page is writable after a restore, as the manual says. The key and its rights are kept |
| Polling `process.cpuUsage()` is slow | A handler polls until it has used 10 ms. One client, three runs of 10 s | **Shown:** 15 to 18 requests/s, against about 6 at `2161006` and 90 at `eb3fcdb`. The guard answers each read ([609](609-go-cpu-clock-crash.md)). The known issue had named only overloaded machines, and is corrected |
| An overload gives 502 without a fault, also after [563](563-late-refusals-in-overload.md) | `TestPeakSharedCPUsCutNoStream` with `-full`, once | It passed, and cut no stream. Six hosts on two CPUs gave only `no_capacity`, with a p99 of at most 4.2 s. **Shown** with twelve hosts on one CPU: 7 of 200,432 requests got `host_lost`, and 4,318 `unavailable`. The failures' p99 reached 96 s, which includes the wait in the load generator. The guarantees count such a stall as a fault. The cause was not traced |
| A JVM that allocates without pause exits after a restore ([100](100-reseeding.md)) | 71 deploys with forced cloning and the serial collector, three at a time on three cores | Not reproduced. Each clone ran a collection and returned a distinct random value |
| An old backup is not ready after 10 s ([223](223-review-and-upgrade.md)) | 30 restores each of a backup of `eb3fcdb` and one of `2161006`, without hosts or routers | Not reproduced. Each controller was ready within 1.1 s and had the service |
| Concurrent deploys take 30 s ([221](221-cap-changes-under-faults.md)) | 100 deploys, four at a time, with three controllers and three hosts | Not reproduced. The slowest took 0.9 s |
| A connection moves from r1 to r10 ([317](317-violations-under-cpu-starvation.md)) | 131 HTTP/2 connections from r1, each used once between the ninth and the thirteenth deploy | Not reproduced. 65 got r1, and 66 the last acknowledged revision or the next. That run's two 503s under starvation were not tried again; see [820](820-excess-requests-waited-behind-a-backlog.md) and [1314](1314-fault-suite-on-two-cores.md) |
| Wakes boot on a nearly full disk ([227](227-real-mix-results.md)) | An image of 34 MiB, and 5 MiB free | The mechanism exists: the app got SIGTERM and flushed, `status` named the full disk, and the next wakes booted. The 240 services were not repeated |
| An idle service keeps a process ([194](194-independent-check.md)) | 20 services, half of them suspended, sampled for 150 s | Not reproduced. No process existed later than 11.1 s after the last request |
| A suspended app's flush is lost when the disk returns `EIO` | The ext4 file system of the only host was shut down | The instance did not run again, and requests got 503 `restore_failed`. Its only copy is on that disk; the manual had named only corruption, and now names this too |
| 80 of 30,000 outbound connects stall for 3 s | 30,000 in sequence, at 300 a second, to a server that closes 200 ms late | Not reproduced. None failed or took 0.9 s. [660](660-outbound-source-ports.md) and [668](668-pause-during-a-handshake.md) changed that path |
| Corruption just after a crash is missed ([240](240-database-checksums.md)) | A single controller is killed within 0.3 s of a deploy. One bit of the service's name is flipped | In the database, 4 of 4 starts repaired it. In the log, 8 of 8 refused to start and warned of a loss, and 3 lacked the deploy after `cirrus recover`, as the manual allows. The member list was not tried |
| `btime` ignores the time namespace ([280](280-app-user-and-machine-size.md)) | Boots, clones and resumes on one machine | It agreed with `/proc/uptime` and the wall clock within 1 s. A restore on another machine was not tried |
| Clones share their address layout | Three clones and three boots | Shown, and now in the manual. Saved pointers require it |

Kept as the manual describes them: the packet counters of a reused sandbox, the repair of an edited `admin-token`, and curl's own resolution of `*.localhost`. V8's contiguous heap stays too ([013](013-wake-roofline.md)). Not tried: a full spill group that refuses while another has room.

## Weak tests

| Weakness | Outcome |
| --- | --- |
| `TestPeakFloodSparesLightServices` had failed 2 of 5 runs ([197](197-flood-neighbors.md)) | It passed one run with `-full`: no light request of 11,292 failed. `TestPeakPowerLossThenZonePartition` passed one too |
| A test skipped itself after a lost race, and the upgrade tests needed a flag | Fixed in `52fcf6bb` |
| The fault suite always runs seeds 1 to 3 | Unchanged in CI. Seeds 15601 and 15602 of `TestRandomFaults` passed. The simulator still has no `HOLD` or `CONFIRM` |
| A declared overload excuses refusals | Kept. It excuses only `no_capacity`, which promise 4 allows |
| The checker accepts a connection that moved after its revision was pruned | Kept, since the manual allows that move |
| The rules for shutdowns and locks exempt a frozen holder, a waiter without controllers, and an instance without a request | Kept. [646](646-a-build-held-its-lock-for-a-search.md) explains the first two, and the test of [620](620-a-deploy-killed-connected-instances.md) covers a build's instances |
| The soak has no suspension, and the large runs reached no cap | Not repeated, since they need many machines |
| Earlier flaky tests were fixed for inferred causes | Not investigated again. [1314](1314-fault-suite-on-two-cores.md) has the later runs on two cores |
| The load generator collapses after a stall | Not fixed. It voided one more run ([563](563-late-refusals-in-overload.md)) |
| Cases without a test | [618](618-refused-forced-unmount.md) covers old kernels, and this entry protection keys. Firefox, Safari, S3 other than SeaweedFS, a controller resumed from a memory image, the guard racing a checkpoint, and the loss of all replicas with a router down were not tried |
