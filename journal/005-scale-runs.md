# The full load on separate machines

Four clusters of VMs, each set up with `cirrus init`, `cirrus join` and `bench/cluster/start-nodes`. Every
figure is from one run. [181](181-cluster-figures.md) has the final ones.

## 20 host machines of 2 cores: a hot service does not leave

Commit `039c339`, a tenth of the load. Warm p50/p99 was 13/967 ms and cold 28/413 ms. The first guess was the
network. A control (the same generator, straight to a plain process) gave 3–13/16–51 ms, so the network
explained the median but not the tail. Grouped by service, the tail belonged to the two hottest services
and their neighbours: the machine of the hottest (880 requests/s) was at 98% CPU while the others were half
idle, and nothing spilled, because the service was far below the rate that starts a spread. That led to
shedding by CPU (`052-spreading.md`).

The rest worked: 1,400 wakes in 3 s at p99 54 ms, 1,000 wakes/s at p99 59 ms, and service 9.5 s after a power loss on every machine.

## 200 machines of 2 cores: the controllers collapse before the first deploy

2,000 hosts joined, and the store stopped answering and did not recover in three minutes. One controller had
25,030 goroutines in `UpdateHolders`, about 11,000 connections and 3.7 GB.

1. The first placement ran after a quiet period of 250 ms, when only a few hosts had registered: 14 held about 1,100 homes each.
2. Rebalancing then changed all 20,000 shards per plan.
3. Each moved replica becomes a holder that its home must remove. The home repeated that call every 500 ms
   until the feed showed the result, each in a new goroutine, so a slow store multiplied its own load.
4. A write that timed out had still entered the Raft log. Calls that waited for a handshake each started another.

A benchmark with 2,000 simulated hosts had passed, because its hosts sent each update once. The retry was the bug, and the model had left it out.

| Change | Purpose |
| --- | --- |
| One batched call in flight per host | Load no longer grows with latency |
| 256 concurrent commits per controller | A backlog waits where it can be dropped |
| One dial at a time per RPC client and address | No handshake storm |
| 256 balance moves per plan, 500 a second | Bounded background load |
| Quiet period of 250 µs per shard | A large cluster is placed once |

Together: every host had 9–11 homes 15 s after the last joined, with a controller at 0.7 cores and 260 MB. The changes were
not measured separately; the last probably avoided most of the work in this run, so a large rebalancing is still unmeasured.

## The same cluster: the full load collapses

Deploying ran at about 600/s, and more deployers did not help. Each service's three replicas mostly lacked
its image, 1.4 TB in all, and a few slow machines held all the deployers' slots. The workload now has
36,000 dormant services over 2,000 images, which it wakes, and 160,000 over 20.

From a standing start to 60,000 requests/s, over a third of the requests failed and the generators lagged by
up to 26 s. The router machines had no idle CPU, although 2,000 requests/s per machine had left them 40% idle
with 200 hosts. At a quarter of the requests they moved 9,000 packets/s each way: the routers used 0.8 cores,
the tunnels 1.0 and the generator 0.5. That load had no failure (cold p50/p99 21/129 ms).

Two defects of Cirrus showed:

- A fifth of a router's CPU went to rewriting its routing cache every 250 ms. The interval now grows with the shard count.
- On five machines one host process stalled for 30 s, and its survival timer cut its streams (`120-overload.md`).

In the run of 10,000 wakes/s, 112 requests got `service_not_found`. An interrupted deployer had left 112 services undeployed.

## 200 machines of 4 cores and 50 routers: the full load runs

Commit `b3809b9`, with a 25 s ramp. More cores, the ramp and the fixes changed together, so this run does not
show that the stall is cured. No operation failed. One router machine was slow (p50 46 ms, the others 4–13 ms), and
its 2% of the requests set the overall warm p99 of 51 ms; the other 49 had 19–47 ms. In 6 s of a second run, cold p99 was 45 ms.

The promise checker reported only violations of "idle costs nothing", and those that it printed were the control's
plain processes, which run the same program. Apps' own logs were not collected, so it could not see a replay.

With faults (table below), `unavailable` kept occurring until the end of the window. The likely cause, not confirmed:
a shard whose home and standby are both lost has no grant anywhere until a takeover, which needs a new
leader first, and a majority. Giving the third replica a standing grant too would test that. The checker
was stopped after 75 s on this run's history, and the history was not kept.

## Not done

A run near 1,000 machines; cold latency at equal load per machine on a small and a large cluster with the same
commit and machine size; three times the full load.

## The faults on 253 machines

11 host machines, a router and the leading controller lost power. 24 s later one zone was cut off for 20 s.

| Warm requests through healthy routers | p99 | p99.9 | Failed |
| --- | --- | --- | --- |
| After the power loss | 125 ms | 624 ms | 0.08% |
| During the partition | 277 ms | infinite | 0.27% |

Deploys ran at 1,850/s there, with 98.2% acknowledged within 100 ms of the commit. [180](180-721-machines.md) continues this entry.
