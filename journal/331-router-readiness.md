# When a router is ready

A cut-off zone's routers stayed ready, and refused most requests after 10 s. The opposite error is worse: a rule that fails on all routers at once turns a partial outage into a total one.

| Rule | Fails everywhere when |
| --- | --- |
| No controller answers | Controllers are down |
| Fewer than half of the hosts answer | Two of three hosts crash. A sample of hosts also flaps |
| **Both, counted by zone; or no host at all** | Controllers and the zones of most hosts fail together |

A zone answers if any of its hosts does, so three pings per zone, loop and second suffice at any size.
Two equal zones that lose each other both stay ready, since neither can tell that from a failure of the other.

Behind HAProxy (`inter 500ms fall 2`), with three zones in network namespaces on one machine, the balancer left the zone after 2.4 s in both runs.
All 427 and 573 requests of the next 4 s succeeded. With all controllers killed, every router stayed ready.
