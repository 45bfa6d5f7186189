# 440: The locks of a partitioned or paused home

## Problem

A suspended instance keeps its database session, and so its locks. Entry 313 left two cases in which a standby's boot waited for such a lock without end.

## A partition that does not fence the home

| Option | Verdict |
| --- | --- |
| Relay the start notice through a controller or router | Not built. With the routers and the standby on one side and the controllers and the home on the other, no path exists, and both hosts keep their leases |
| The home watches its routers | Not built. If only routers are lost, the notice arrives. An idle session also proves nothing |
| Heartbeats on the escrow connection | Not built. A peer without CPU would look partitioned |
| **The home opens a TCP connection to each host that may start its services, once a second** | Chosen. The peer's kernel answers, and a loss in either direction fails it. There is one probe for each host, and none without kept connections |

A host that has lost power also fails the probe. Stopping for that would make the survivors of a zone's loss resume every instance, during the failover.
So the limit depends on the peer's record: 5 failures while it is active, 15 while it is suspect, none once it is fenced.
My first version ignored suspect hosts. That is wrong for the partition in the first row, where the standby stays suspect and admits through the witnesses.

With the home cut off from all routers and hosts, the standby answered after 6.1 s (one run). With only the routers cut, it takes 0.3 s as before.

The checker no longer accepts any partition of the lock's holder. It still accepts a waiter whose own host has lost the controllers while the holder's has not:
that host is being fenced, or waits for the 15 failures.

## A paused host process

The remote sockets belong to the host process. The survival timer killed running instances but left their sockets open, so those locks lasted for the whole pause too.

| Option | Verdict |
| --- | --- |
| The timer kills the host process | A pause of 6 s would cut streams that survive 20 s today |
| Pass each socket to the process that the timer kills | The host must close its copy, so it could neither relay nor watch. With two copies, each open and close needs a message |
| `TCP_USER_TIMEOUT`, keep-alive | The kernel of a paused process still acknowledges |
| `SOCK_DESTROY` | Needs `CAP_NET_ADMIN` and a kernel option |
| **A stub copies the host's descriptors with `pidfd_getfd`, and shuts down the tagged sockets** | Chosen. A connection costs one `setsockopt` |

None of the others was built. The tag is `SO_RCVTIMEO`, because `SO_MARK` needs a capability and can change routing. `shutdown` keeps received data readable, so the app still gets a job that had arrived.

The timer for kept connections is a heartbeat, not the admission deadline. A fenced host that still runs needs its connections, to deliver jobs before SIGTERM.
A missed heartbeat of 6 s implies that the 5 s lease has ended. The sockets of running instances are shut down when the survival timer has killed them.

A frozen machine, or a frozen cgroup that includes the stub, closes nothing. The checker cannot tell that from a pause, and accepts both; `TestLockOfAPausedHomeBlocksNoFailover` covers the pause.
