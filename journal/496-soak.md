# The two-hour soak with the pager and the new load control

`cirrus-bench soak bench/workloads/soak.json` ran once at `1160679`, alone on a VM with 8 vCPUs. The earlier two-hour run had failed because other work shared its kernel ([181](181-cluster-figures.md)).
**That commit precedes entries 410 to 495**, so the run says nothing about their changes. Its services are clones of `bench/testapp`, so it does not test suspension either.

| Through the router that was never killed | Count | Failures | p50 / p99, ms |
| --- | --- | --- | --- |
| Streams held throughout | 1,000 | 0 | |
| Wakes of dormant services | 179,265 | 0 | 8.0 / 32 |
| Warm requests | 204,721 | 0 | 2.3 / 19 |

All 28,864 deploys succeeded. The other two routers crashed 360 times, which broke or refused their own connections and gave no wrong response.

| Samples every 5 minutes, from minute 20 | Range | Minute 20 | Minute 120 |
| --- | --- | --- | --- |
| Leases | 1,125–1,183 | 1,150 | 1,170 |
| Descriptors of that router | 1,070–1,076 | 1,072 | 1,075 |
| Descriptors of the busiest host | 1,920–2,228 | 2,099 | 2,219 |
| Anonymous memory of that host, MB | 88–110 | 104 | 90 |
| Of the largest controller, MB | 159–208 | 192 | 208 |

The controller grew from 97 MB at minute 5 until minute 20. Nothing rose after that.
