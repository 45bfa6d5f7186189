# 1563: Limits and contradictions in the manual of the second release

**Found by** a review of the manual at `2161006`. It listed 21 limits that promise less than the project's goals, and 25 pairs of statements that disagree. Their outcomes below come from reading the current pages.

## Limits

| Limit | Outcome |
| --- | --- |
| 404 and `invalid_request` had no `Retry-After` | Fixed ([694](694-retry-after-on-every-error.md)) |
| A worker's crash could truncate a response silently | Fixed ([544](544-worker-crash-looks-complete.md)), apart from a known issue ([796](796-sigterm-of-a-worker.md)) |
| Removing a silent host could exceed the cap | Fixed ([702](702-removal-of-a-paused-host.md)). A copy of a node with its memory stays undetected: it has every secret and counter of the original |
| Assumptions on clock rates, `fsync` and the controllers' disks | Kept. A lease needs a bound on drift, and a write needs a disk that keeps it |
| A result with unknown delivery | Kept. After a failure, nobody knows whether the app ran the request, and a replay is forbidden |
| No result if the router fails | Kept. The client's only connection ends there |
| Stalled uploads, and pauses after a half-close, end a stream | Kept ([512](512-half-close-cut-after-50ms.md), [534](534-router-suspicions-without-a-fix.md)) |
| Packet loss, long pauses and the loss of both majorities end a stream | Kept. They look like a failure, whose slots must be freed. The last is a known issue ([722](722-stream-without-any-majority.md)) |
| SIGINT, a restore, an upgrade across protocols and systemd's timeout cut streams | Kept. Each stops the process that has the connection. Handing connections to a successor was not built |
| `cirrus recover`, corruption or an undetected rollback can lose a deploy | Narrowed ([703](703-recover-dropped-durable-entries.md), [723](723-interrupted-recover.md), [782](782-three-old-disks-undid-a-deploy.md)). What remains has lost every copy of the write |
| A connection can leave its revision | Kept ([519](519-page-load-detection.md), [534](534-router-suspicions-without-a-fix.md)) |
| A handler that ignores a close is outside the cap | Kept. Only killing its instance, with the other requests, would end it |
| Excess requests can queue, and a split can change the cap | Kept. Both follow the user's own settings |
| Refusals below the cap during a fault | Narrowed ([555](555-refusal-beside-failing-wake.md), [559](559-lower-cap-stops-service.md)). The slots of a silent host may be in use |
| A suspended instance keeps sockets, and runs again without a request | Bounded ([644](644-idle-service-ran-for-a-peer.md)). It must run to handle SIGTERM |
| A sleeping service uses disk space, some heap and a share of the sandbox pool | Kept by choice. The copies survive a host's loss, and the pool shortens wakes |
| Only four runtimes are cloned | Kept, and stricter ([588](588-libraries-that-draw-entropy-at-load.md)). A clone of an unknown runtime can repeat random values |
| Goodput and refusals in an overload | Refusals are earlier ([562](562-burst-of-wakes-saturates-disk.md), [563](563-late-refusals-in-overload.md)), with a known issue. Goodput was not worked on |
| The full load ran once | Not repeated. The manual says that its figures are of the second release ([691](691-figures-of-the-second-release.md)) |
| A home belongs to a shard, not to a revision | Kept by choice. A cap spans revisions, and routers need no record of a service |
| A lease counts a request, not a connection | Kept by choice. An idle keep-alive connection would otherwise prevent sleep |

## Contradictions

| Subjects | Outcome |
| --- | --- |
| `Retry-After` | The code now keeps the stronger statement |
| The codes of refusals below the cap; what ends a stream; the time until 502 from a paused host; the resume for SIGTERM; the replicas' shares of a cap; the time after all replicas fail | The guarantees have the cases that only other pages had |
| systemd's stop timeout; TCP connections of a forced clone; a dormant service's descriptors; wakes without a controller; what a host cannot recompute; a stopping router's connections; the source of unset settings; the state `missing`; what a service inherits from a deleted one; the routers' open ports | The pages agree, and name the exception |
| The after-restore hook; `suspend = auto`; `restart` | The API's comments were corrected |
| A refusal within 10 s; 503 after 0.5 s; a forked worker's crash | The stronger statements are only in the changelog of the second release, which is unchanged. The manual has the limits |
| Requests lost when an app blocks beyond its keep-alive timeout | The code now keeps the stronger statement, since an event loop's connections are not reused ([540](540-unread-body-swaps-responses.md)) |
