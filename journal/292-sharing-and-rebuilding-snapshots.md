# Which deploys boot, and who rebuilds

## Sharing

The snapshot key was a hash of files and settings. Two services with equal files got the same generated token, and a
redeploy after an upgrade of the hosts kept what the app had read from the old system files. Wakes check only mapped files.

| Way to notice system files | Result |
| --- | --- |
| Record each file that the boot opens | Not built: needs fanotify or a seccomp notification per `open`, and misses files that did not exist |
| Hash the metadata of `/usr` | Not built: a walk per deploy, and hosts differ while the key must not |
| **Every deploy boots** | Chosen: also right for changed databases and remote configuration |

The key now includes a scope: the service and revision that last required a boot. A deploy, a restart and an update that
changes the boot start a new scope; an update of the cap or a timeout does not. The service's name alone would not do: a
deleted and recreated service, or a reverted variable, would find an old snapshot. The cost is one boot for a deploy of equal files.

`--share-snapshot` selects the empty scope, and so accepts an older boot. A restart moves such a service to its own scope
until its files change; otherwise the next deploy would undo the restart.

## Rebuilding

When every copy was lost, three replicas booted the app at once, 43 times in 30 s while its database was down.

| Option | Result |
| --- | --- |
| A lock in the controllers' store | Not built: needs expiry, and writes in every rebuild after a kernel upgrade |
| Ask the home to obtain the snapshot in the usual way | Not built: two hosts with different shard records would wait for each other |
| **Ask the replicas in a fixed order to build, and nothing else** | Chosen: `provision/rebuild.go` |

The host that builds also keeps the back-off, so all hosts share one: attempts start after 0, 2, 6, 14 and 30 s, plus their own durations. A paused
home delays a rebuild until its connection's pings time out, after up to 20 s, or it is marked suspect before the call.
