# 670: Stopping the local cluster killed every app

Found by the `edge` tester. Ctrl-C of `cirrus dev` ran no SIGTERM handler, in running or suspended instances.

## Cause

A host that did not drain followed SIGTERM with SIGKILL at once, and discarded its suspended instances.

## Fix

Every shutdown of a host cuts or drains its streams, and then gives each app its shutdown timeout. `cirrus dev` stops hosts before the other nodes, because a host without them is killed by its survival timer. A second signal still ends everything at once.

Test: `TestStoppingTheLocalClusterLetsAppsFlush`.

## Cost

SIGINT takes as long as the slowest app.
