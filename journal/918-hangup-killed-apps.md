# 918: Closing the terminal of `cirrus dev` killed the apps

**Found by** the `maintenance` tester. An app that writes its buffered data at SIGTERM wrote nothing. The previous release does the same.

**Cause.** No command handled SIGHUP, and the nodes get SIGKILL when `cirrus dev` dies. A node that got SIGHUP died too, which systemd counts as a clean exit.

**Fix.** SIGHUP acts as a first SIGINT in every command, unless `nohup` has disabled it. A second one does nothing, since the shell and the kernel can both send one. The exit status is 1, so a supervisor restarts a node.

**Test.** `TestHangupOfTheLocalClusterLetsAppsFlush`.

**Cost.** `cirrus dev` outlives its terminal by up to the apps' shutdown timeout.
