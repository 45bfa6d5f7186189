# 1784: Assumptions about ACME, S3, PROXY and systemd

A comparison with the services' own texts, and runs against mocks, found these mismatches.

| Service | Mismatch | Change |
| --- | --- | --- |
| Let's Encrypt | A constant back-off of 5 minutes gave 12 orders an hour, against 5 allowed failures of a name. About 20 failing domains could use the account's 100 orders an hour, and a name was paused after about 10 days | The back-off doubles up to a day, the rate at which consecutive failures are forgiven. Each project has a budget for pending and failed first orders |
| ACME | No external account binding | Two flags, tested with Pebble. The key is in a file, since flags are visible to other users |
| AWS's Network Load Balancer | Its health checks carry the PROXY header, and got 400. The only health port also served pprof | The header is accepted and ignored. `--health-listen` serves health alone |
| nginx | It writes `TCP6` with an IPv4 destination, which the specification forbids. The router reset the connection | Either family is accepted in either position |
| S3 | One refused delete ended the sweep | It continues after an answer, and stops only without one |
| S3 | Only environment keys, no region, and anonymous requests if the keys were missing | A flag selects keys, a role or none. Missing keys are an error |
| S3 | In a versioned bucket deletes freed nothing, and each probe left two versions | The sweep deletes noncurrent versions of dead objects and probes, oldest first |
| systemd | `systemctl restart` returned 0 for a mistyped flag | `Type=notify` |
| systemd | `reboot.target` forces the reboot after 30 minutes, whatever `TimeoutStopSec` says | A drop-in raises that |
| Prometheus | 449 of about 550 series of a router or host described an absent etcd | Only controllers export the default registry |

## Options that were rejected, without a trial

- **Charging a project at the failure.** Hundreds of simultaneous handshakes would all pass the check first. So the order is charged at its start, and refunded on success. Ten projects that all fail continuously can still use the account's allowance.
- **A long back-off without a reset.** A user who corrects a DNS record would wait a day. Adding the domain again resets it.
- **The role as the last link of the default chain,** as in AWS's SDKs. A forgotten key would then send requests to a link-local address on any network.
- **`GetBucketVersioning`.** It needs another permission, and some servers lack it. The probe's write already returns a version ID.
- **`READY=1` at `/readyz`.** A drained node, or the first controller after a power loss, would block `systemctl start` until it was killed.

The role was tested only against a mock of EC2's metadata service, and versions only against SeaweedFS. The unit was checked with `systemd-analyze verify`, and the report with a socket in place of systemd.
