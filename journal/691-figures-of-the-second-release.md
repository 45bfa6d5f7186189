# 691: The figures of the second release

The manual had these for 2161006. The bug fixes changed every wake and every app connection, so they were withdrawn. [690](690-cost-of-the-fixes.md) has those that were measured again.

Figures are the median of several runs, with the range in parentheses. [Benchmarks](../bench/README.md) gives the method, and
`cirrus-bench` is `go run ./bench/cirrus-bench`. The machine is a 32-vCPU AMD EPYC VM.

## Wakes

The [real mix](../bench/README.md#the-real-mix) wakes Express, Next.js, FastAPI, Django, Java and Go services from disk, each with its own image of up to 32 MB.
The figures are overhead: the time to first byte, minus that of the same request to the awake app. The host has four vCPUs of a VM, and is about half busy
with 3 wakes/s, bursts of seven and 2,500 other requests/s. Each row has three runs, or two if marked †, on different VMs. No request failed.
**The target, a p99 of 20 to 40 ms, is missed.**

| Case | Wakes per run | p50, ms | p99, ms |
| --- | --- | --- | --- |
| **Default settings, 300 services, half with PostgreSQL** | 597 | 29 (29–30) | 169 (127–171) |
| The same, seven wakes at once | 91 | 118 (104–128) | 461 (435–465) |
| `--warmup`, 300 services, no database | 597 | 22 (19–49) | 101 (88–304) |
| Default settings, 48 services, no database | 263 | 28 (24–29) | 184 (127–199) |
| The same with the first release | 263 | 155 (116–156) | 1,271 (1,193–1,716) |
| Separate host, default settings, 120 services | 106 | 41 (38–185) | 189 (183–1,070) |
| Separate one-core host, default settings, 36 services | 19 | 219 (101–253) | 1,747 (1,233–1,864) |

| With `--warmup` and no database | Wakes per run | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Separate host | 106 | 20 (17–23) | 59 (59–109) |
| Separate one-core host | 19 | 117 (63–163) | 1,291 (487–1,348) |
| One core | 151 | 47 (44–63) | 345 (266–507) |
| The same, seven wakes at once | 91 | 272 (246–315) | 816 (725–1,086) |
| 50 wakes at once† | 150 | 429 (428–431) | 1,238 (1,215–1,261) |
| Beside continuous deploys† | 263 | 22 (21–23) | 79 (70–87) |
| A service's first wake† | 41 | 19 (19–20) | 112 (108–115) |
| On a standby† | 26 | 22 (21–23) | 109 (73–145) |
| A route that was never requested† | 41 | 89 (79–99) | 343 (313–372) |

One core takes 0.75 wakes/s and 300 other requests/s. A separate host is its own VM, with 2,000 other requests/s on four cores. Its services slept for 10 minutes,
during which all its caches were dropped. Warm requests had a p99 of 29 ms beside the first row's wakes, and 700 ms beside bursts of 50.
[Runtimes](../docs/using/runtimes.md) has each framework's median.

A wake, four requests, 30 s of idle time and the release take 80 to 150 ms of CPU time for Go and Express, and 230 to 440 ms for the others.

```sh
bench/with-database cirrus-bench real-mix bench/workloads/real-mix.json --duration 200s
```

## Wakes against CRIU and a cold exec

The same six apps without a database, warmed on every route, on four cores of an otherwise idle 8-vCPU VM. The systems alternate for three rounds of 42 distinct images.
The figures are the whole time to first byte in ms, as p50 (range of the rounds) / p99. Cirrus's include TLS, routing, decryption and a sandbox from its pool; the peers have none of these.
CRIU 4.3.1 has its fastest [configuration](../bench/README.md#comparing-wakes) for each row; `--lazy-pages` was slower. The execs are from an earlier run on that VM.

| Case | Cirrus | CRIU | Cold exec | CRIU's p50 / Cirrus's | In the earlier run |
| --- | --- | --- | --- | --- | --- |
| From disk | 18 (17–20) / 47 | 46 (42–46) / 99 | 298 (273–344) / 1,175 | 2.5x | 2.3x |
| Cached | 18 (17–20) / 46 | 41 (39–41) / 92 | 277 (265–293) / 890 | 2.3x | 2.0x |
| From disk, seven at once | 51 (49–53) / 111 | 108 (89–124) / 275 | 514 (481–579) / 1,419 | 2.1x | 1.8x |
| Cached, seven at once | 54 (48–54) / 118 | 78 (76–87) / 139 | 485 (468–509) / 1,205 | 1.5x | 1.7x |

Cirrus's images have 0.8 to 32 MB, and it reads them from disk in every row. CRIU's have 4 to 93 MB, or 1 to 28 MB compressed.
**The target of 2x is not reliably met in bursts, and Cirrus loses these cases:**

- The wake and one further request to each of five routes take 61 ms, against CRIU's 52. Cirrus loads their memory on demand, and each has a TLS handshake.
- A cached exec of the Go app takes 7 ms, against 8 to 10 for its wake; in a burst 12 ms, against 21 to 26.
- The table omits each service's first three wakes. The first took 31 ms, but in the earlier run 55, against CRIU's 51.

```sh
cirrus-bench compare-wakes
```

## Suspension

`real-mix --services 36 --earlier-wakes 6 --duration 45s` on 4 cores of three VMs, with a distinct image of up to 32 MB for each service, read from disk:

| Figure | Result |
| --- | --- |
| Wakes that boot | 0 of 1,125 |
| CPU time of a wake and its release | 126, 246 and 373 ms |
| Disk writes for each wake | 3.4 MB |
| Overhead under load, p50 / p99, in one run of 30 services with `--apps bun,rust` | Bun 60 / 263 ms, Rust 7 / 38 ms |

## Proxy cost

A router and a host, against two hops of nginx 1.22 and of HAProxy 2.6, in three alternating runs with one Go service. All use TLS from the client and between the hops.
The figures omit the app, and the kernel's socket memory.

| | Cirrus | nginx | HAProxy |
| --- | --- | --- | --- |
| CPU per request at 25,000/s of 1 KB, µs | 67 (66–67) | 163 (157–169) | 196 (187–200) |
| Their latency at p50, ms | 1.40 (1.38–1.43) | 0.93 (0.89–1.07) | 1.02 (0.96–1.04) |
| At p99, ms | 7.3 (6.4–7.5) | 4.8 (4.3–5.5) | 5.0 (4.5–5.2) |
| CPU per stream message at 20,000/s, µs | 29 (27–29) | 84 (82–89) | 86 (86–92) |
| Memory per idle WebSocket, KB | 14.0 (14.0–14.3) | 134 (132–134) | 73 (73–74) |

Requests share wake-ups, so each costs more under less load: 89 µs (87–90) at half that rate. About two thirds is system calls.
Other servers can cost [a connection for each request](../docs/using/requests.md#connections-to-the-app).

```sh
cirrus-bench compare bench/workloads/hot.json --client-tls --targets cirrus,nginx-tls,haproxy-tls  # also messages.json --duration 4s, idle-streams.json
```

## Router throughput

Thousands of requests/s in closed loop, with 8 services and 1 KB responses, in three runs. The load, one host and the apps shared
the other 24 cores, and the router kept 5.9 to 7.5 of its 8 busy.

| Clients | 1 core | 8 cores |
| --- | --- | --- |
| HTTP/1.1 | 56 (54–57) | 242 (221–246) |
| HTTP/1.1 with TLS | 51 (50–53) | 239 (225–245) |
| HTTP/2 with TLS | 40 (38–41) | 182 (181–188) |

```sh
PROTOCOLS="http1 http1-tls h2" bench/router-scaling 1 8
```

## Dormant services

| Figure | Runs | Result |
| --- | --- | --- |
| A host's heap for each service with its own snapshot, after a wake; without the kernel's memory for the [sandbox pool](../docs/internals/snapshots.md#the-sandbox-pool) | 3 | 1.6 KB (1.5–2.3) |
| The same with a shared snapshot | 3 | 0.85 KB (0.85–0.98) |
| A controller with 200,000 services of 10 revisions, each with its own artifact and 2 KiB of environment | 2 | 1.7 GiB of database and 1.7 GiB of live heap |
| Its restart, on an overloaded machine | 2 | 81 s (80–82) |

Each retained artifact is a record, so their number matters more than that of the services.

```sh
go test ./test/spread -run none -bench DormantMemory -benchtime 1x -count 3
go test ./internal/controller/store -run none -bench StoreSize -benchtime 1x -cpu 8 -services 200000
```

## Overload

40 one-core VMs in three zones and 16 routers ran the [overload workloads](../bench/README.md#overload) with `--scale 0.3333`. Commas separate runs.
Capacity, measured in closed loop, was 543 requests/s of 50 ms. The first four rows omit the first 2 s, which are worse. No stream was cut.
The last three rows are single runs on 120 such hosts.

| Load | Target | Measured |
| --- | --- | --- |
| 2,400 requests/s to one service; client timeouts of 1 s | Goodput 90% | 96, 93%. Refusals at p99 72 ms |
| The same to 13 services | Goodput 85% | 90, **83**, 86%. With timeouts of 5 and 60 s, 90%. Refusals at p99 93 ms or less |
| Other services beside those two | No refusal, p99 within 2x | No refusal. **Missed:** warm p99 1.5x to 2.3x, cold 1.5x to 3.4x |
| 800 wakes/s that cost 100 ms each | Prompt refusals, normal 2 s later | 223/s served, refusals at p99 34 ms. Cold p99 then 32 ms, against 45 before |
| Dormant to 10,000 requests/s | First second's p99 500 ms | 392, 385 ms; no refusal |
| The same on three 8-core hosts | 200 ms | 166, 69, 103, 71 ms; no refusal |
| 35,000 requests/s to one service | p99 within 2x | 41 ms, against 24 |
| A deploy at 6,700 requests/s | p99 within 2x, no refusal | 27 ms, against 15 to 28; no refusal |
| 10,000 requests in 100 ms | All within 1 s | 824 ms |

On three 8-core hosts at 3 to 4 times capacity, with timeouts of 1, 5 and 60 s, goodput was 87 to 93% for 40 services of 20 ms per request. No stream was cut, and the promise checker passed.
**Missed:** their refusals' p99 was 0.6 to 0.7 s. For 140 services of 4 ms it was 0.7 to 2.2 s, goodput was 61 to 76%, and other services' warm p99 rose from at most 17 ms to 79 to 167. The [journal](424-overload-on-multi-core-hosts.md) has the method.

## A large cluster

[`full.json` and `full-faults.json`](../bench/README.md#many-machines) ran once on 138 8-core VMs: 2,016 hosts, 24 to a machine, and 48 routers. They have 200,000 services,
60,000 requests/s, 40,000 streams, 200 wakes/s and 2 deploys/s. 5,000 services are real apps with their own snapshots, read from disk; the others share 2,220 images of a small Go app.
The [journal](422-full-load.md) has the method.

| Figure | Target | Measured |
| --- | --- | --- |
| Deploying every service | 1,000/s | 175 s; 1,700/s once the hosts had the artifacts |
| Warm requests | | p50 9 ms, p99 80 ms; no failure in 3.0 million |
| Wakes of real apps, overhead | p99 within 25% of a cluster a twelfth the size | p50 44 ms; p99 369 ms, against 326, or 286 over a longer period |
| Wakes of the Go app | The same | **Missed:** p99 126 ms, against 47. 64 without the 8 VMs with the most stolen time |
| 6% of the hosts are cut off, and then a zone | p99.9 200 ms | 185 ms. **Missed** for the zone: 442 ms, and 698 during the repair of 220 replicas/s |
| Services that lose every replica, on the small cluster | Answer within 45 s | 18 s, with all routers working |
| Three times the load, which saturates the hosts | No stream cut, prompt refusals | No stream cut. **Missed:** 2.9% failed, p50 reached 4.6 s, and refusals took 10 s. Most failures were the generator's. A machine's 24 host processes shared one CPU weight, which on a small cluster causes the same delays and errors |

The [promise checker](../test/fault/README.md) reported the failures of the last row, and nothing else in 17.5 million operations.

## Runtimes

| Runtime | [Start mode](../docs/using/start-modes.md) | Median wake, ms | On a busy host | There, with a database |
| --- | --- | --- | --- | --- |
| Go | `clone` | 5 | 14 (13–14) | 19 (18–20) |
| Node: Express | `clone` | 13 | 17 (15–18) | 29 (27–30) |
| Node: Next.js | `clone` | 32 | 39 (38–41) | 52 (45–56) |
| CPython: FastAPI | `clone` | 11 | 24 (22–26) | 28 (28–30) |
| CPython: Django under gunicorn | `clone` | 13 | 26 (26–26) | 28 (27–33) |
| HotSpot Java | `clone` | 25 | 39 (37–40) | 49 (46–50) |
| Bun | `boot` | 18 | | |
| Rust | `boot` | 4 | | |
| PHP-FPM behind nginx | `boot` | 18 | | |
| Any other, such as Deno, .NET or Ruby | `boot` | Not measured | | |

The median wake is curl's time to first byte over 21 wakes of each app in `bench/realapps`, one at a time, under `cirrus dev` with `--idle-timeout 500ms`.
It was measured on a shared 32-core AMD EPYC VM at a load average of 160 to 214. Next.js, Java, Bun, Rust and PHP resumed from disk
(images of 18, 12, 1.9, 0.07 and 5.5 MiB); no cache was dropped for the others. The busy host's times are from disk, with default settings.
