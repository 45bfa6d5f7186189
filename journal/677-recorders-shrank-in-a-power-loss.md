# 677: A staggered power loss left one recorder

Found by the `runbook` tester, as a regression of [714](714-crashed-router-stayed-a-recorder.md). Five of six nodes lost power 20 s before the controllers. The sixth machine was destroyed, and the cluster did not restart.

## Cause

Every recorder was dropped after 10 s of suspicion, even without a replacement.

## Fix

A silent recorder is dropped only if another node replaces it, or four remain. Four is the smallest set whose read quorum tolerates a loss.

Hosts that were fenced or dead left the set in the same way, also in 2161006. They now stay under the same rule, unless they were stopped gracefully or the set would have fewer than four even with them.

## Test

`TestSilentRecordersStayWhileTheSetNeedsThemToTolerateALoss`, `TestCrashedHostsStayRecordersWhileTheSetNeedsThemToTolerateALoss`. `TestCrashedRouterIsReplacedAsRecorder` now has four other nodes.

## Cost

With fewer than four working hosts and routers, a crashed router stays a recorder until it is removed, as in 2161006. So does a crashed host in a set of four, and while two are down, changes need every controller. 846 limits that for dead hosts.
