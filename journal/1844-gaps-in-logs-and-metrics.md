# 1844: Gaps in logs and metrics that a tester found

Each of these gave a reader a wrong or partial answer without saying so.

## The scrape

It asked the hosts that can run a service, while `metrics` asked those that have counted for it. After a drain, 20 of 20 scrapes lacked
100 requests, and a dead home left `cirrus_scrape_unreachable_hosts` at 0. It now asks the hosts of the last 24 hours, the age at which a host drops a total.

A test that failed twice under load showed another fault. It killed its host once the write-ahead log existed, and a directory's sync lies between that and
the first write, so the test was wrong. But the obvious repair, to wait for the scrape, would have failed too: totals included the rows that a flush was still
writing, so a crash could lower a counter. They now follow the write.

## Rotation

Two files of 512 KiB held as little as half of the promised 1 MiB: a tester got 585 of 1,100 lines. Each file now takes 1 MiB.
Eight files of 128 KiB would waste less, but a host of the previous release knows two names.

| How to report discarded lines | Result |
| --- | --- |
| An entry at the start of the log | It would displace or confuse the positions of followers, and appear on every read |
| A record written at the rotation | A crash or a full disk after the rename loses it, and it misses a file that expiry deletes |
| A first line in every file but the first | Chosen. Lines are missing exactly if the oldest file has it. Earlier releases skip it as corrupt |

The reader is warned only if the request reaches before the oldest line. Notices of sampling also counted toward `--tail`, and displaced the only match of a filter; they no longer count.

## Crashes

Routers counted aborts and hosts logged them, so a crash of either lost one of the two. The survivor now does both: a host as `router_lost`, a router as `host_lost`.
Neither can tell a crash from a broken connection, after which both record the request; the two causes keep those apart. Removing the duplicate would need
both records on one host, and a router reports to any replica. A router's line has no method or path, since it frees the head at the response,
and a copy would cost every request an allocation.

## Waits

A router logged the whole wait of an unanswered request as queue time, which pointed at the cap in place of a slow boot. If the request had reached
an instance, it logged no queue time at all. It now measures the periods in which a host reports a restore, and counts the rest until the lease as queue time.

## Earlier controllers

Protobuf drops unknown fields, so a controller of the previous release answered `logs --requests` with the app's output. A response now says that it has
applied the filters. Filtering in the client was no alternative: it has only the tail, and no request log.

## Certificates of custom domains

A series for each domain would let tenants grow the operator's metrics, and ACME certificates are renewed in handshakes, so an unused one expires without harm.
A controller exports the 100 supplied certificates that expire first, and a router those whose renewal has failed.
