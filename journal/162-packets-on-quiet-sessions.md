# Packets on quiet sessions

At 2,000 hosts, packets on router machines were the first bottleneck, and pings were a suspect. These figures are
computed, not measured, for a router with 2,000 sessions of which 200 hold only a quiet stream.

| Source | Packets/s | Change |
| --- | --- | --- |
| TCP keep-alive every 15 s from both sides, if no session has traffic | Up to 530 | Every 120 s: up to 67 |
| Ping, pong and acknowledgement every 2 s | 300 | None |

Keep-alive detects nothing that a request depends on: a router replaces a session when the host's incarnation changes.

The ping interval cannot grow. A dead router's leases must go within 8 s, which has to hold both the interval and the
packet loss that a session survives. Unanswered heartbeats from alternate sides would save a third, but shorten the
tolerated pause of a process by 2 s. They were not built.
