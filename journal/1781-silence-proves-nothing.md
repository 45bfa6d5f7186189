# 1781: Silence was taken as proof

Five bugs had one cause: a destructive step followed from a missing answer. Each step now needs a positive answer or `--force`.

| Step | Former evidence | Now |
| --- | --- | --- |
| Remove a router, which closes its sessions | 35 s without contact to a controller. A partitioned router lost its streams | Every host that is not dead answers `CountRouterSessions` with zero |
| Acknowledge a deploy after a restore | `ECONNREFUSED` from a local router, plus a scan of `/proc/net/tcp`. NAT with a rejecting firewall gave the same | The node has recorded its listener's boot, network namespace and bound address. The controller is in that namespace, and the kernel lists no such listener |
| Drop a host's replicas | `Unimplemented` from a successor counted as "nothing is missing" | It counts as no answer |
| Remove an unhealthy host | The successors were not asked | They are asked, as for a silent host |
| Present a supplied certificate from a stored table | No host objected within 1 s | A controller or a host confirms it; otherwise the handshake fails after 10 s |

A first prototype required `--force` for every silent router. It fixed the bug in one line, but made the ordinary removal of a crashed router need the flag, which teaches operators to always pass it.
Hosts know which sessions exist, so they are asked. A router that is cut off from all nodes has no stream. If it reconnects between the answers and the removal, about one detector interval, it loses the requests of that moment.

For a restore, the first fix deleted the inference, so that every stopped router had to be started or removed. It was 200 lines shorter, but three reproductions of earlier bugs and one test, which all restore on one machine with a stopped router, could no longer deploy.
The missing fact was only where the node had listened, so nodes now record it. The rule covers hosts too, for which `ECONNREFUSED` from any machine had sufficed.

The certificate check had a second hole: a feed message counted as confirmation before the table had applied it.

**Cost.** After a restore, a stopped router on the controller's machine that last ran before a reboot, or under an earlier release, blocks changes until it is started or removed, as one on another machine already did.
Without controllers, a domain with a supplied certificate whose three replicas are down gets a failed handshake instead of a 503.

## A stream without any majority: an assumption

A host that reaches neither majority for 30 s ends its streams, although their router may work. [722](722-stream-without-any-majority.md) has two failed attempts.
No rule can do better. Let the stream's router and host be one side, and a controller majority with the other witnesses the other. Each side observes the same whether the other has crashed or is cut off.
So either the first side ends the stream, or the second never frees a dead host's slots without an operator, or both serve and the cap is exceeded.
The guarantees choose the first and state it as the definition of a failed host. `TestHostWithoutAnyMajorityEndsItsStreams` asserts it.
