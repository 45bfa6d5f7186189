# 1046: A router's graceful stop lost the end of an answered HTTP/2 upload

The `history` tester sent 3 MB over a 100 Mbit/s link, got 202, closed, and stopped the router. The app received about half. 2161006 has the bug too.

At the client's close, the rest of the body moves to the session's output buffer, followed by a reset. The drain waited only for client connections.

Now it also waits until hosts have confirmed all resets. A host that does not answer delays the exit until its session ends, after about 20 s.

`TestWaitForResetsLastsUntilTheHostHasConfirmedThem` tests the wait. No test covers its call in `shutDown`.
