# 1121: Node drops an answered upload during a pause of its host

**Found** once by a tester: a 10 s pause of a host truncated an upload that a Node app had already answered.

**Reproduced.** An app on Node 20 answered 202 and read 3 MB at 500 kB/s, while its host got SIGSTOP for 10 s. One of three uploads ended after 0.57 MB, with a `timeout` event on its socket. With `server.keepAliveTimeout` at 60 s, three of three arrived whole in the same pause.

**Cause.** Node starts its keep-alive timeout at the end of the response, also while the request body is incomplete. Without Cirrus, it closed the connection of a client that paused its body after 6.0 s.

**No change of code.** The app itself closes the connection, and a paused host can send it nothing. The [manual](../docs/using/requests.md#stalled-uploads) now names the setting.
