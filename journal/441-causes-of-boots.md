# 441: What made a suspended app boot without a fault

| Cause | Now |
| --- | --- |
| The instance waited 3 s for a save slot: every boot in entry 384 | It is then saved without a slot. Refusing saved nothing: Django's exit and next boot take about 1,500 ms of CPU time, and its checkpoint 200. An unbounded queue was rejected, since it holds memory |
| The app's boot takes over 3 s, so its deploy left no instance | Always leaves one. The slower the boot, the more the first wake gains |
| A server closed a keep-alive connection before the idle timeout, and the pool has not read that | Kept half-closed |
| The server reset it | Restored as reset |
| The app closed a socket, and the server never closes its side | The relay is left out of the suspension |
| A loopback connection, as between Jupyter and its kernel | Both ends are recreated |

## Half-closed connections

The app may still write to one, so the remote socket is kept, but not watched. Up to 8 KiB of unread data, such as a TLS alert, is peeked and stays in the host's memory.
The relay repeats it and the FIN. The restore waits for `POLLRDHUP`, since a pool tests a connection just before it reuses it.
A close counts only 200 ms after it was forwarded: otherwise an app could sleep before it has seen an event that it would have handled.

## Loopback connections

`TCP_REPAIR` would need sequence numbers, windows and options, for no gain when both ends are new. One end's address gets a temporary listener, and the other binds and connects.
Accepting from the app's own listener fails if the app has closed it.

A connection to the app's own port still prevents suspension. That listener exists before the restore, and already has requests in its queue.

## The deploy's instance

Without a readiness path, the suspended instance is a third boot. The second has handled a probe that nobody sent, and the first would hold its lock against the second.
Probing an isolated copy of the second would save a boot, but the checkpoint delays the probe, which must be as early as a wake's request. Not built.

## A close during the sleep

Most HTTP servers close an idle connection after the default idle timeout of 30 s. That stopped the instance, so an app that calls an API would rarely be resumed.

| Option | Verdict |
| --- | --- |
| Sleep through the close | The client's reaction would race with the next request |
| Resume, deliver and save again for every peer | 7 of 34 quick-start apps mishandle a closed database connection, and a boot repairs them |
| **The same, only for ports 80 and 443** | Chosen. The relay cannot see a protocol inside TLS |

A WebSocket client that reconnects or gets pings would repeat that without end. So a sleep has at most one delivery for each connection, and four in all; the next event stops the instance.
