# An outbound connect that can fail, and the egress policy

The relay's listener completed the app's handshake before the host had dialed, so clients never tried a second address.
The relay has to stay, since suspension needs an owner of the upstream sockets.

| Option | Verdict |
| --- | --- |
| NFQUEUE holds the SYN | The natural tool, but the test kernel lacks `CONFIG_NFT_QUEUE`, so others will |
| TUN or veth | A device for each slot, which is what made namespaces slow |
| seccomp notification on `connect` | A non-blocking `connect` would block, or need the same SYN handling |
| **A socket filter drops the SYN; a raw socket copies it and later injects it with a mark, or a reset** | No new kernel feature, and works without root |

Every failure except a timeout is a reset. ICMP could say `EHOSTUNREACH`, but the kernel treats it as a soft error while
the app holds the socket's lock, which is likely on loopback.

Alternating runs on 32 cores at load 35–45, from Python in a restored instance to a server over veth:

| | Before | After |
| --- | --- | --- |
| Connect and first byte, p50 of 1,000, µs | 478, 610, 601 | 711, 735, 875 |
| Download of 500 MiB, MiB/s (includes the smaller buffers and the stall deadline of journal 283) | 504, 465, 457 | 434, 333, 336 |
| Warm request to the probe, p50, µs | 154, 114, 180 | 167, 190, 168 |

The kernel clones every TCP packet of the namespace for the raw socket before its filter runs. Toggling such a socket
1,000 times in one process gave 0.97 µs of CPU for each round trip (13.8 → 14.9), so a warm request pays about that.
I planned to avoid it by connecting the raw socket to a source address that only outbound connections use. That was a wrong
guess, dropped before building: `connect` also fixes the socket's local address, and the destinations vary. NFLOG would avoid
the clone, for two more modules and another descriptor.

One start-mode test failed under load after this change. The likely cause: the app slept in `connect` while its SYN was
still queued for the host, which looked quiescent. Queued packets now count as activity. They also keep the slot from being reused, or one
tenant's SYN could be dialed for the next.

## Policy

Routes cannot express "this port of a router", so only networks without exceptions still get a prohibit route and `EACCES`.
The other denials are resets, with the reason in the service's log.

Hosts deliberately do not receive all node records, since that made restarts quadratic. The feed now carries addresses
separately, and only when they change. A node that advertises a DNS name is denied once that name has resolved.

`cirrus dev` could have forwarded every unbound loopback port to the developer's machine. But the router's default port
is also the app's `$PORT`, so a readiness probe would have reached the router. Hence a name.
