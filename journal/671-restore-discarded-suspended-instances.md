# 671: A restore of the cluster discarded every suspended instance

Found by the `core` tester. After `cirrus restore` or `cirrus recover`, healthy hosts restarted, and buffered writes were never flushed.

## Cause

A host that learns of a replaced cluster does not drain, which is the path of [670](670-interrupted-host.md).

## Fix

That of 670.

Test: `TestStoppingTheLocalClusterLetsAppsFlush` covers the shared path.

## Cost

The restart waits for the apps. The host renews no lease meanwhile, so its survival timer still ends a long shutdown.
