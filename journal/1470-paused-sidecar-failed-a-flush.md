# 1470: A paused sidecar made the server's flush time out

**Found by** the `workers` tester, as a regression of [1140](1140-host-signal-interrupts-a-worker.md). A server wrote to its Redis sidecar at SIGTERM while `gzip` ran, and timed out in 4 of 4 stops.

**Cause.** A worker stayed paused while any new process was busy, since that might be a trap's `kill`. The server had already been released.

**Fix.** The pause ends at most 50 ms after the server's release. Holding the server until the workers resume was rejected, because `tsx` kills a server that is held for 30 ms.

**Test.** `TestServerReachesItsSidecarBesideABusyProcess`.

**Cost.** A wrapper that signals a worker more than 50 ms after the server, and exits, again causes a second SIGTERM. That is a known issue.
