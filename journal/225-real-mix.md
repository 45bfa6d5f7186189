# 225: Measuring wakes of real apps

The published wake figures came from cached images of minimal servers, which many services shared. On separate machines
Express took 75 to 235 ms where the README said 5.8. The real mix replaces that measurement.

| Question | Options | Choice |
| --- | --- | --- |
| What is subtracted | A delay that the app reports; the same request to the awake app | The median of three awake requests on new TLS connections. It removes the handshake and the handler, and keeps first-request work |
| Sharing | One project; a project per service | A project per service, so that no file or limit is shared |
| Eviction | `drop_caches`; `fadvise` of everything; of one service | `drop_caches` also evicts shared runtimes and affects the whole machine. A built Next.js directory is 411 MB, too much to walk for all services after each wake. So the benchmark evicts the service that just slept, and all snapshots. Directory entries and inodes stay cached |
| Which service wakes | Random; the one asleep longest | The longest, so that it is dormant and evicted |
| Host size | A cpuset; inherited affinity | Deploy on all CPUs, then restart with the host on four. The host sizes itself at its start |
| Database | Loopback; a second network namespace | A namespace, because instances cannot reach their host |

The first run of `eb3fcdb` had 30 services with `--warmup`, no database and no decrypted cache, on a shared machine. The host's
four CPUs were 62% busy.

| Overhead, ms | Count | p50 | Maximum |
| --- | --- | --- | --- |
| Without load | 30 | 64 | 286 |
| Poisson wakes under load | 63 | 107 | 995 |
| Seven at once | 7 | 368 | 1,038 |

The compatibility suite deploys the same apps. Before the fixes it showed that Bun, Rust and PHP were cloned, and that the
shutdown handlers of uvicorn under `sh -c` and of Next.js under `npm start` never ran.
