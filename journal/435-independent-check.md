# Restores and suspension with apps that nothing was tuned to

New apps ran on `cirrus dev --hosts 3`, with default settings except a short idle timeout. The wrong results are in 433 and 434.

| Check | Result |
| --- | --- |
| Koa with `knex.migrate.latest()` beside `listen()`, Sequelize on MariaDB, aiohttp with asyncpg, socket.io's server with ioredis, BullMQ, sharp, Puma | Boot and resume; all answers right |
| Fastify with pino, `worker_threads` and four ID libraries; `cluster` | Clone; no repeated value |
| NestJS with node-cron | Right, but it fails the sleep trial, and so boots at every wake |
| 5 messages and 15 BullMQ jobs during sleeps | Each handled once |
| 3 restarts of PostgreSQL, MariaDB and Redis during sleeps, 5 apps | All right |
| The only controller paused for 46 s, 7 apps | 35 of 35 wakes, boots included |
| Revisions of eb3fcdb, also after a rollback | Each gets its mode. A SQLite app that gave 500 now works |
| All snapshots deleted while boots fail | 4 boots in 30 s of requests. Then 1 boot, and all three replicas have the snapshot |
| A C program that checks about 70 MiB against a model while it calls `mremap`, `madvise`, `mmap`, `realloc` and `fork` | 4,400 requests on three builds, up to 1,100 to one instance; no wrong page and no lost instance |
| A JVM that rewrites and checks its heap in parallel | 400 of 400 |

In the last two, three quarters of the pauses were 0.7 or 1 s, with an idle timeout of 50 ms. The others were 20 to 300 ms, to abort checkpoints. I did not count completed generations.

## Failures with other causes

- Celery 5.2 lost a job that was sent while an earlier instance was shutting down. Without Cirrus it also loses one that is sent within 0.8 s of SIGTERM (3 of 3).
  Idle stops make that more frequent: a new instance waits for the connections of a suspended predecessor, but not of one that simply stops.
- Clones of one development build failed on a later one with `ENODEV`. The restore program had changed within one compatibility class. The released class differs from both.
- BullMQ's and Celery's blocking reads time out during a sleep. That reply stops the instance, so a longer sleep ends in a boot.
