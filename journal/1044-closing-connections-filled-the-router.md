# 1044: One project's unread responses filled a router

The `sockets` tester left 300 `Connection: close` responses unread on a router with a limit of 256. Another project then got 503.

The wait of [1043](1043-router-exited-with-a-response-in-its-send-queue.md) caused it: such a connection counted against the limit, but belonged to no project and could not be evicted.

Now the wait ends at its next poll, within 1 s, while the router is above 7/8 of the limit. The kernel goes on sending, but a drain does not wait for those bytes.

Test: `TestUnreadResponsesDoNotFillTheRouter`.

Cost: above 7/8 of the limit, the bug of 1043 returns. A slow client loses the end of its response if the router stops and its machine or link goes away before the kernel has sent it. Each poll takes two more atomic loads; not measured.
