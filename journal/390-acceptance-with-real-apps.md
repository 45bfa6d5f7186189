# Trying start modes and limits with real apps

A model that wrote none of this code deployed apps under `cirrus dev`, with one host, at a load average of 120 to 220. Settings were the defaults,
except for a 1 s idle timeout and, for the loading apps, a forced boot without suspension. Times are single runs.

Deno, Sinatra under puma, prom-client, mysql2, a MariaDB pool, MongoDB's driver, Mongoose and a Jupyter server were right on three wakes each.
So were 500 grpc-js calls to a server with 10 streams and a connection age of 500 ms, and a WebSocket to a Go h2c app.

| Input | Before | After |
| --- | --- | --- |
| The output of `pnpm deploy`, version 9 | Refused, with the advice to deploy that output | Deploys |
| A BullMQ worker | The deploy took 31 s | 2 s |
| 4 s of computation or one query after `listen()`, with 503 only on `/api` | 503 at 6 of 6 wakes | 0 of 6 |
| A `ForkingMixIn` worker that is killed in a close-delimited body | Complete in 2 of 50 | 0 of 500 |
| A boot that writes 200 MB of zeros | Only the compressed snapshot counted for the project | The extracted files count |

## Long polls

| Option | Verdict |
| --- | --- |
| Stop waiting once a connection has selected boot mode | Not built: the deploy would kill a migration |
| Acknowledge, and let that instance run on | Not built: the trial boot would meet the migration's lock, and its failure would not fail the deploy |
| Set `K_SERVICE`, so that MongoDB's drivers poll | Not built: other libraries conclude that they run in Google's cloud |
| **Recognize the request in the relay** | Chosen for MongoDB's monitor and Redis's blocking commands. It cannot see into TLS |

I expected MongoDB to hold a deploy until the boot timeout. One of four deploys took 10 s longer than its neighbors, and the others did not.

Wakes repeated no wait of over 3 s, for fear of such a poll. That also dropped waits that cannot be one. Now only 3 s of silence on one connection does so, and
not on a connection that began with PostgreSQL's or MySQL's handshake, which precedes their TLS.

## Forking servers

Signal masks do not show a parent that calls `waitpid` in its loop. Its count of children's page faults would, but also marks every app that ran
a subprocess during boot, whose wakes would then wait. The build now opens a connection and checks whether a new process holds it.
A CGI script that is forked after the request was read is still missed, 50 of 50. A direct client cannot see that crash either.

## Scrubbing

A pass takes 1,000 times its work, so dormant services delayed the check of those that serve. Artifacts with instances now have a pass of their own.
Checking after each wake was not built, because it reads whole artifacts at the rate of wakes. Until the pass, a corrupt file is still served.

## Left open

- A booting app that loads on a timer, and gives 503 on neither `/` nor unknown paths, gave 503 at 3 of 3 boots. It needs a readiness path.
- Jupyter with a running kernel cannot be suspended, because of its loopback connections, so the kernel ends at the idle timeout. Instances have no pseudoterminals.
- A stale router presents the certificate that it has for a moved domain. The name is right, and the gate refuses the request.
- The disk limit omits logs, at 1 MiB for each service, and builds in progress.
