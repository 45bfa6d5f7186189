# 1046: A router's graceful stop lost the end of an answered HTTP/2 upload

The `history` tester sent 3 MB over a 100 Mbit/s link, got 202, closed, and stopped the router. The app received about half. 2161006 has the bug too.

At the client's close, the rest of the body moves to the session's output buffer, followed by a reset. The drain waited only for client connections.

Now it also waits until hosts have confirmed all resets. A host that does not answer delays the exit until its session ends, after about 20 s.

An HTTP/1 client that resets its connection after the response has the same cause. At 10 Mbit/s, 2161006 delivered 1.9 and 2.3 of 3 MB; with the wait, 3 of 3 such uploads arrived whole. After a FIN, the connection itself lasts until the app has read the body, and neither version lost a byte.

`TestWaitForResetsLastsUntilTheHostHasConfirmedThem` tests the wait, and `TestRouterExitsOnlyAfterItsHostHasConfirmedAReset` its call in `shutDown`.

Cost: a router's exit takes longer by the time to send those bodies, a round trip and up to one poll of 10 ms, or by the 20 s above. Every canceled request counts, not only an answered upload.
