# 1007: `cirrus dev` died when its output was closed

**Found by** the `restarts` tester, with `cirrus dev 2>&1 | head -n 4`. The message about a node's exit ended it, and every app got SIGKILL.

**Cause.** Only nodes handled SIGPIPE ([915](915-closed-log-killed-a-node.md)).

**Fix.** `cirrus dev` handles it too.

**Test.** `TestLocalClusterRunsWithoutAReaderOfItsOutput`.

**Cost.** None.
