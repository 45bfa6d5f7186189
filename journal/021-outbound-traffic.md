# 021: Outbound traffic through a transparent proxy

## Problem

Instances need outbound TCP and DNS, but must not reach the host, each other or a deny list. It has to work without root,
change nothing in the host's network namespace, and add nothing to a wake.

## Options

Only the last was built; the others were rejected on paper.

| Option | Problem |
| --- | --- |
| veth pair, bridge and NAT | Needs root, and changes the host's routes and firewall. |
| TUN device and a user-space TCP stack | Reports connection errors exactly, but needs a device per slot and a large dependency. |
| Intercept `connect` with seccomp and substitute a host socket | Fastest, but gives the app a socket of the host's namespace. A filter chain can have only one listener, which the memory guard uses. |
| nftables `redirect` | Enables connection tracking for every packet, requests included. |
| **A local default route and nftables `tproxy`** | Chosen. |

The host holds a TCP and a UDP socket at `127.0.0.53:53` in each slot. Port 53 serves both as the proxy's port and as DNS
over TCP, and cannot collide with an app's wildcard listener. DNS messages are forwarded without being parsed.

## Trade-offs

- The kernel completes the handshake before the host dials, so an unreachable server looks like a reset instead of a
  refused connection, and a client does not fall back to the server's next address. Denied destinations do fail in
  `connect`, through `prohibit` routes. Those routes are a convenience: the host checks every connection against its
  routing table, which also covers an address that it gains later.
- For the same reason there is no outbound IPv6. On a host without it, every IPv6 connection would appear to succeed, and
  clients would never try IPv4.
- Outbound bytes cost host CPU, two descriptors and two goroutines per connection. Their throughput was not measured.
