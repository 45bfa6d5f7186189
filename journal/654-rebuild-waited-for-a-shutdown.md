# 654: A rebuild waited for the shutdown of its original

**Found by** the `sleepers` tester. After a system upgrade, an app that outlasts its SIGTERM gave 503 after 10 s.

**Cause.** Since [620](620-a-deploy-killed-connected-instances.md) a build waits for each shutdown, whose default timeout equals that of a wake.

**Fix.** A rebuild that results in an image returns at once, and the shutdowns continue. A deploy, and a build that boots the app again, still wait.

**Test.** `TestAwaitedBuildDoesNotWaitForAShutdown`.

**Cost.** The log omits those shutdowns' output, and the host's own stop does not wait for them.
