# 896: Wrappers' messages went unseen, and workers got two SIGTERMs

**Found by** the `frameworks` tester. The first is a regression of [665](665-second-sigterm.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `pm2-runtime` with `shutdown_with_message` killed its server, in 4 of 4 stops | The host kept the server stopped, since no signal was pending | Unread data from the wrapper in a pipe or Unix socket continues the server, as does a connection to any of its listeners |
| A worker beside the server died in its shutdown, in 5 of 5 stops | It got SIGTERM at the server's exit although the wrapper had forwarded one | The host waits while a wrapper outlives the server, and omits a process whose one-shot handler has run |

Stopping the workers too would show a forwarded signal, but a wrapper's trap may need them. A worker with a permanent handler still gets a second signal if its wrapper exits first, which would kill it in a container.

**Test.** Five cases of `TestServerGetsOneSIGTERMUnderAnyWrapper`.

**Cost.** Below a wrapper that waits for a worker without signalling it, the worker gets SIGTERM after half of the remaining time.
