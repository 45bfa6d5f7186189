# Telling a dead router from a slow one

## Problem

A session owns its leases. A dead router's leases must go within 8 s, a paused router's within 25 s,
and a node at 100% CPU must never lose a stream.

## Options

| Option | Verdict |
| --- | --- |
| One ping timeout | It would have to be under 8 s, so 8 s of CPU starvation cuts streams. Not built. |
| `TCP_USER_TIMEOUT` of 6 s, plus pings | The first plan. The option also fires when a live peer keeps its receive window closed, so a router that pauses for 7 s during any download would lose all its streams. Not built. |
| `TCP_INFO` after 6 s of silence, plus pings | Chosen. The peer is dead only if the kernel is retrying a segment or a window probe and has had no acknowledgement for 6 s. It costs no system call while input arrives. |

`TestLivenessSeparatesDeadMachineFromPausedProcess` covers the four combinations of dead or paused
with quiet or backlogged. It imitates power loss with a socket filter that drops every packet.

## Details that matter

- The monitor counts its own 500 ms ticks. With elapsed time, a node that resumes after 30 s would
  declare all its peers dead before it read their input.
- Retransmissions back off to 0.2, 0.6, 1.4, 3.0 and 6.2 s, so an outage of 3.1 s looks like one of
  6 s. `TCP_RTO_MAX_MS` caps the interval at 1 s where the kernel has it.
- I had planned prioritized pings. They are unnecessary: any input counts as an answer, and a
  backlog that delays a pong is itself input.
- The 250 ms silence signal runs only while a stream has no lease. It pings at 125 ms, so a host that
  merely queues the request is never reported.
