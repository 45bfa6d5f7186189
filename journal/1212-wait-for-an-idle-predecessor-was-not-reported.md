# 1212: A wait for a predecessor that was not suspended counted as a slow restore

**Found by** reading the code, after the `successors` tester saw one request start two clones beside a stopping suspended instance. [1113](1113-successor-overtook-a-flush-on-the-same-host.md) had fixed that case in the meantime.

**Cause.** The wait for an idle predecessor with a connection was still not reported to the gate, which starts a second clone after 2 s.

**Fix.** It is reported too.

**Test.** `TestWakeWaitsForAConnectedPredecessor`.

**Cost.** The wake timeout of such a start is up to 2 s longer.
