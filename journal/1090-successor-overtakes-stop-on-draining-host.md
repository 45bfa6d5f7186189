# 1090: A successor on another host overtakes a draining host's queued stop

**Found by** the `queues` tester, as a regression of the stop queue that [1070](1070-successor-overtook-queued-stop.md) left open. Two hosts shared 768 MiB. One had four suspended services with heaps of 130 MiB, which stored a counter 4 s after SIGTERM. When it shut down or was drained, they flushed after 4, 8, 12 and 16 s. Two successors started on the other host after 9 s and loaded the old counts, so acknowledged increments were lost. With 4 GiB, or on 2161006, all flushed after 4 s and the counts were correct.

**Cause.** A start on another host makes a stop urgent through a start notice, which goes only to the home. The drain has already moved the home.

**Fix.** A host reports each stop that has been queued, once a second and at its exit, to the hosts that could start the service. It remembers those hosts, because it can leave the shard first. A start there sends it a start notice, and waits for the exit as long as the stop had been queued, up to 11 s, like a start on the same host. A report expires after 7 s. The script then passed.

**Rejected.** Making every stop urgent once the home has moved would bring back [1020](1020-mass-stop-exhausts-host-memory.md). Asking every draining host at each start would delay unrelated wakes, and miss a home that moves without a drain. Neither was built.

**Tests.** `TestStartOnAnotherHostMakesAQueuedStopUrgent`, `TestWaitForAStopOnAnotherHostIsBounded`.

**Cost.** One message a second for each queued stop and starting host. It is a new kind, which a host of the last release ignores, so a successor there does not wait. Nor does one that a partition keeps from the reports. As without the queue, a successor on another host does not wait for a shutdown that began at once.
