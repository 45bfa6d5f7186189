# 689: Downloads on a slow link never finished

**Found by** the `sockets` tester. With 8 Mbit/s to the only host, four deploys of 8 MiB transferred 100 MiB in 110 s, and none finished. One alone took 9 s. The last release has the bug too.

**Cause.** Each blob had 20 s, whatever its progress. The downloads shared the link, timed out together and restarted from their first byte.

**Fix.** A download fails after 20 s without progress, or after 10 minutes. A call that waits for a slot receives no data, so the controller sends it status 102 every 2 s in which the holders of the slots have sent data. Behind a stalled bucket or disk it gets none, and fails over. [1130](1130-slow-hosts-held-download-slots.md) bounds the slots that slow hosts hold.

The four deploys now take 37 s and 32 MiB. Four of 20 MiB, whose calls queue, take 90 s and 80 MiB. At 2 Mbit/s, four of 4 MiB take 71 s and 16 MiB.

**Tests.** `TestDownloadContinuesWhileItMakesProgress`, `TestQueuedDownloadGetsInterimResponsesOnlyWhileOthersProgress`.

**Cost.** A host stays with a controller that is slow but sends. A controller still ends a download below 64 KiB in 5 s, so a host's 8 downloads need about 0.85 Mbit/s (computed).
