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

## Open

A server that closes a keep-alive connection *during* the sleep still stops the instance, so an app that boots and calls an HTTP API can boot at most wakes.
The instance could now be resumed, left to handle the close, and saved again. A pool that reconnects would repeat that without end, so it needs a limit. Not built.
