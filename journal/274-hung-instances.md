# Instances that exit, never accept or deadlock

## Exits

Any request that reached an instance verified its restore, so an app that died on each one never backed off.
Now only a response head does. A crash after the head must not count, or one bad route would make a working
service back off, so `Lease.Release` says whether there was one. After a failure, the next instance gets no
request until it has accepted an empty connection. Its clients then get a 503 with delivery `none`, not a 502.

## No accept

A timeout on the first response would kill apps whose first request is slow. The kernel knows better: the
listener has a queue, and the app holds no connection. After the wake timeout in that state the instance is killed,
unless it is runnable and has had less CPU time than that. The time runs from the first request after the restore
or boot, so a slow boot does not count. In one run with a request every 2 s, the first failed after 10.1 s, two
were refused after 2.0 s, and the other 15 within 6 ms.

## Deadlock or slow app

Both time out every request when the clients' timeout is short. The host used to reset those connections, and so never
saw a late response.

| Option | Why not |
| --- | --- |
| Count timeouts | Retires slow apps and long polls |
| CPU use | An app that waits for its database uses none either |
| A probe request | Runs a handler that nobody asked for; Go answers `OPTIONS *` without one, even when deadlocked |
| Half-close the first request that times out, and keep reading | Chosen. The app sees the FIN that a client would send. A late response clears the count |

Five timeouts and 15 s without a reaction or a runnable thread retire the instance. An app that closes
such a connection without a response, as Node does, proves nothing either way, and needs 20 timeouts and 60 s without any
response. So an app whose every response takes over 15 s, and whose every client gives up, can be mistaken. That costs a
restore and the abandoned work, since a retired instance keeps its streams. The limits were chosen, not measured.
