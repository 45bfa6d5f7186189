# 677: A staggered power loss left one recorder

Found by the `runbook` tester, as a regression of [714](714-crashed-router-stayed-a-recorder.md). Five of six nodes lost power 20 s before the controllers. The sixth machine was destroyed, and the cluster did not restart.

## Cause

Every recorder was dropped after 10 s of suspicion, even without a replacement.

## Fix

A silent recorder is dropped only if another node replaces it, or four remain. Four is the smallest set whose read quorum tolerates a loss.

## Left

Fenced hosts leave the set as they did before. So a cluster with fewer than four routers, whose hosts lose power first, can still need `cirrus recover`.

## Test

`TestSilentRecordersStayWhileTheSetNeedsThemToTolerateALoss`. `TestCrashedRouterIsReplacedAsRecorder` now has four other nodes.

## Cost

With fewer than four working hosts and routers, a crashed router stays a recorder until it is removed, as in 2161006.
