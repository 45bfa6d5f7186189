# 421: Three rehearsals for 2,000 hosts

There was to be one full run ([422](422-full-load.md)), so each rehearsal kept one of its dimensions. Every figure is from one run.

## The script, on ten small machines

- **The machines had two kernel versions**, and so two compatibility classes. A host of the rarer class cannot download a snapshot and boots the app.
  Its machine made 106 builds against 51 and 57, and was saturated for 90 s. Two replicas of that class both boot, and a shared snapshot is sought only on the replicas
  of its latest user. That is unchanged. Later runs gave the hosts the most common class.
- Next.js is 411 MB, so 2,500 copies would have been 1 TB through three controllers. The runs keep only the 12 MB that `npm start` and the five routes
  access under `strace`. My first copy lost a symbolic link, and the checker reported the 500s of `/query`.

## Equal load per machine, at a twelfth of the size

Seven host machines with 24 hosts each, and four router machines, all with 8 cores. The checker found no violation in 1.5 million operations.

| Period | Cores busy on the median host machine | Warm p50 / p99, ms | Test app's wakes | Real wakes, overhead |
| --- | --- | --- | --- | --- |
| Full load | 3.2 | 5.3 / 19 | 17 / 46 | 43 / 367 |
| Three times that; no failure | 5.7 | 11 / 251 | 38 / 291 | 90 / 922 |
| Three of the seven machines lost | 4.0 | 5.3 / 37 | 21 / 123 | 92 / 1,803 |
| The next 50 s, with the repair | 5.3 | 11 / 238 | 34 / 460 | 111 / 1,975 |

The medians after the fault include the lost machines. The repair cost more latency than the fault. Its budget is at least 64 copies ([351](351-copy-budget-weights-and-tombstones.md)),
which was 16 for each of the four remaining machines.

## The real number of nodes, on eleven machines

2,013 host processes and 44 routers ran on 88 cores, with 16,384 shards, about 50,000 services and 8,000 requests/s. The machines were often saturated,
so latencies mean nothing. All hosts were active 35 s after the first had started, and the one placement gave each 7 to 9 homes.

Then a zone of 549 hosts, 12 routers and a controller was cut off. **353 hosts were fenced after 9 s, and the other 196 only after 50 s.** For that long, 1,570 shards
had no home. All 549 were declared dead after 50 s, not 38.

I first suspected the two changes of the witness set, which came just before the fences stopped. The code showed a simpler cause. From a host's fence on,
each inspection also asks the router for its open requests on that host, and the router visited every event loop and all 3,800 sessions once for each host.
353 hosts made that 2,800 round trips to the loops, with a timeout of 2.5 s. The same reply carries the evidence for fencing the other hosts. The router now counts
all hosts in one pass. The timeouts are logged only at the debug level, so the cause was inferred; 422 has the times after the change.
The simulator and `BenchmarkControlPlane` have no event loops, and could not have shown it.

A router reserves a descriptor for each host on each event loop. With the machines' limit of 20,000, eight loops leave 5,000 for clients, so the full run used `--event-loops 3`.
