# 1762: A paused download is an open stream

Two places still cut a download whose client had paused after the app had finished.

## In the sandbox

Linux resets a closed socket whose peer has kept its window shut for about 5 min.
[1221](1221-paused-download-is-reset.md) therefore moved the remainder into the host's memory, but only up to 1 MiB for a
project above its quota, and only with `tcp_diag`.

That entry rejected `tcp_orphan_retries` without a trial, on a wrong reading. The kernel compares the value with the
probe backoff, not with the unanswered probes, and the backoff stops at `tcp_retries2`, which is 15. In a bare network
namespace, after a pause of 420 s, the default delivered 128,000 of 3,145,728 bytes and a reset. With 100, all arrived.
The sandbox now sets that, and the read-ahead is gone.

The project's quota had counted the remainder only because the host read it. It had never counted the app's send queue.
The sample every 2 s now adds that queue, whether or not the app has closed the socket.

The driver's `TestPausedDownloadOutlastsTheAppsClose` shortens the kernel's timeout with `TCP_RTO_MAX_MS`. It fails within
seconds with the default value.

## In the router

[1251](1251-router-reset-a-paused-download.md) let a closing connection wait 24 h for its client, except during a drain
or above 7/8 of the connection limit. The second exception came from [1044](1044-closing-connections-filled-the-router.md),
when a closing connection belonged to no project. Since [1100](1100-closed-websockets-fill-the-router.md) it keeps its
project's charge, so the exception protected nothing that the charge does not, and one project's load cut another's
downloads.

Both exceptions are gone. Eviction had the same fault for HTTP/1: it took a connection for idle while the kernel still
held its response. It now asks the kernel, as for HTTP/2.

A client that never reads can now delay a router's exit for 24 h, like one with an open stream. A project whose
clients do that gets `queue_full` near the limit. Keeping the exception for connections that carry only platform errors was considered
and not built: a client can hold a connection just as long with any public service's response.

`TestPausedDownloadOutlastsADrainOrAFullRouter` and `TestUnreadResponsesDoNotFillTheRouter` cover both.
