# Outbound UDP

## Problem

Every IPv4 address is local in a sandbox's network namespace, and only TCP was redirected to the host. So `sendto` succeeded and the datagram went to the sandbox's own closed port.
An app that reported StatsD metrics lost all of them, without an error or a log line. A container sends them.

## Options

| Option | Result |
| --- | --- |
| Fail `sendto` with a prohibiting rule | Honest, but most StatsD clients ignore the error, and the app is still worse off than in a container |
| Log each dropped destination | The same loss, with an explanation |
| Relay through the name server's socket | No further descriptor, but a flood of metrics would fill the queue in front of DNS queries |
| Relay through a socket of its own | Chosen. It costs each prepared sandbox one descriptor and one goroutine |

A second transparent-proxy rule delivers datagrams with their original destination. Each pair of source and destination gets a connected socket of the host, after the same policy check as TCP, except that routers' public ports are not open.
Replies return through the raw socket that already sends resets, so no socket must be bound to the peer's address. They carry a mark that exempts them from the rule.
A closed or denied port is reported by ICMP, so a resolver with a fixed server still fails quickly.

## Decisions

- A flow is not a connection: it neither delays a suspension nor is kept through one. A NAT also forgets a silent flow, so a correct UDP client already tolerates that.
- Clients that open a socket for each datagram would exhaust the host's ports within the 2 minutes that RFC 4787 asks for. So the 257th flow replaces the least recently used one, and a project gets at most three quarters of the ports.
- The end of a sandbox waits up to 2 s for its queued datagrams, because metrics are often flushed at SIGTERM.

## A wrong guess

The first version kept the default receive buffer. The loopback device cannot make a sender wait, as a real interface's queue does, so only 256 to 860 of a burst of 1,000 StatsD datagrams arrived, in 15 of 15 bursts, and nothing was logged.
The queue now holds one second of small datagrams at the rate limit, and an overflow is logged. Without root, `net.core.rmem_max` bounds it.

Throughput was not measured.
