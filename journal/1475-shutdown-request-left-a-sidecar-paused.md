# 1475: A shutdown request left a sidecar paused

**Found by** the `sidecars` tester, as a twin of [1470](1470-paused-sidecar-failed-a-flush.md). A trap stopped the server with `curl`, and 6 of 6 flushes to Redis timed out.

**Cause.** The host also resumes a server that a wrapper calls, and did not shorten the workers' pause there.

**Fix.** It does.

**Test.** `TestServerReachesItsSidecarBesideABusyProcess/request`.

**Cost.** That of 1470, for these wrappers too.
