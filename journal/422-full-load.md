# 422: The full load on 2,016 hosts

## Method

138 VMs of 8 cores and 32 GB in three zones: 84 with 24 hosts each, 48 with a router and a generator, three controllers, and three for PostgreSQL and the deployers.
Tunnels between the machines use their cores. The hosts of a machine were not pinned and had no memory limits, so each took the whole machine for its own.

Services run `bench/testapp` with `--share-snapshot` over 2,220 images, except 5,000 of the real mix. Those have their own snapshots and secrets, but one artifact for each app,
and Next.js is reduced to the files that it uses ([421](421-rehearsals.md)). Half of them use PostgreSQL. Requests use TLS, and each wake a new HTTP/2 connection with TLS.
The hosts' data directories were evicted from the page cache before the first and the second wake of each real service.
