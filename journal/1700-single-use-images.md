# 1700. Clone only on request

**Problem.** The default mode cloned an app unless a check found a hazard. The checks traced entropy in Node and Python, searched memory for the generators of Go, Java and C, and kept lists of safe libraries. They were unsound and refused most apps:

- An app that loads a counter at boot, closes the connection and stores each increment passed every check. It answered 1, 1, 1. No search of memory can tell stale data from a constant.
- A prefix from the time, from `/dev/urandom` or from the MAC address was equal in all clones. Each release added a tracer, and the next test found another source.
- Of 17 third-party apps, 1 passed. Ten failed on generator checks alone, such as conda's `libstdc++`. Their fast wake was already a resume.

**Options.** Measured with prototypes on one loaded host with eight cores, six real apps, images evicted; trust the ratios.

| Start | Counter | p50 / p99 to first byte, ms (samples) | CPU ms; MB written per cycle |
| --- | --- | --- | --- |
| Clone | 1, 1, 1 | 40 / 277 (204) | 377; 0.6 |
| Resume of a suspended instance | 1, 2, 3 | 38 / 214 (216) | 237; 2.4 |
| Boot, with a database | 1, 2, 3 | 607 / 2,068 (24) | 1,063; 0 |
| A finished boot, saved as a spare | Stale, like a clone | | |

A spare whose first packet is held until its wake looked safe, and answered the counter correctly. It failed with deadlines: in 12 of 12 runs, an app whose wall-clock deadline or token spanned the held connection answered wrongly. So it was rejected too.

**Choice.** `auto` boots, and the host suspends the idle instance. `clone` remains for apps whose authors accept shared boot state, and still reseeds. It keeps only the warnings that a promised generator was not found.
The tracers, the Python preload and the lists are gone. So is the boot without a MAC address, whose purpose was to make libraries draw a traceable value.

**Cost.** Scale-out and failover boot. See [1702](1702-parallel-boots.md).

**The deploy's instance.** The build saves a copy of its first boot, tests that copy, and offers the original for suspension, after the warm-up and the after-restore request. An app with a connection still boots twice: it may hold a lock, and the tests can take seconds.
Offering the first boot showed a latent bug. Its manifest was made before the build had measured anything, so a resume did not wait for its timers' I/O. `copyMeasurements` repairs that.

An after-restore path used to prevent suspension, so that the app got the request at each wake as its clones would have. Without clones that comparison is gone: the request belongs to a new instance.

**Upgrade.** A new host has another compatibility class, so it cannot fetch an old host's image. The reverse needs care: an old host reads `auto` as permission to clone, and the stored decision that used to pin `boot` no longer exists.
So controllers send `auto` as `boot` with a `boot_reason`, which old hosts already took for "boots, but may be suspended", and new hosts turn back into `auto`.

**The trial request.** A deploy printed the time of a trial wake and hid its status, so a revision that answered 500 looked healthy. It now warns of a 5xx status or an exit.
It does not fail, because many correct apps have no handler for `/`. A first version would have warned about every app that needs its database, since a clone's trial has no network.
So only an isolated copy counts, in which connections hang instead of failing, and only if the handler caused no traffic.
