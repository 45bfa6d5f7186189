# The two-hour soak

Commit `c4cd5a5`; 3 controllers, 3 routers and 3 hosts on a 32-core machine whose load average reached
several hundred from other work. Router 0 held 1,000 streams. Routers 1 and 2 were killed in turn every 20 s.

| Minute | Leases | Router 0 | Host 1 | Controller 0 |
| --- | --- | --- | --- | --- |
| 5 | 1,174 | 1,221 descriptors, 32 MB | 1,405, 32 MB | 48, 74 MB |
| 20 | 1,147 | 1,220, 40 MB | 1,383, 41 MB | 48, 81 MB |
| 60 | 1,175 | 1,223, 40 MB | 1,387, 36 MB | 53, 97 MB |
| 90 | 1,171 | 1,219, 35 MB | 1,372, 36 MB | 47, 114 MB |
| 120 | 1,175 | 1,220, 39 MB | 1,343, 42 MB | 48, 135 MB |

Through router 0, none of 251,000 requests failed (36,000 of them wakes), and no stream was cut. Through the
killed routers, 35,858 streams broke, each with a transport error, and no response was wrong.

## The controllers grow

Two heap profiles of a follower, at about 67 and 102 minutes, had 11 and 19.5 MB in decoded protobuf bytes; in the
second, all of it came from etcd's Raft stream. So the growth is Raft entries in memory. etcd keeps the last
5,000 (`DefaultSnapshotCatchUpEntries`), so it should stop. The guess was that it would by minute 100; it had not by minute 120.
The entries were not counted. A longer run, or a higher write rate, must show whether it levels off.

## The second soak

Commit `c225c25`, with 1.5 deploys a second in place of 0.2, so that the log filled: it had 5,583 entries at minute 39.

| Minute | 5 | 20 | 35 | 50 | 65 | 80 | 100 | 120 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Controller 0, MB | 65 | 87 | 117 | 136 | 140 | 145 | 150 | 150 |

I expected a plateau at minute 36. Raft entries grew by another 6.7 MB between minutes 39 and 62. By the code, a usage report rewrites each
service's last 32 wake samples, and at this wake rate those take about an hour to accumulate, so the entries themselves grew.

Retaining fewer entries was rejected on paper: in a burst of deploys a follower that lags by a second would need a whole snapshot.
No stream was cut in 10,780 deploys and 360 router crashes, and nothing through router 0 failed.
