# 1090: A successor on another host overtakes a draining host's queued stop (open)

**Found by** the `queues` tester, as a regression of the stop queue that [1070](1070-successor-overtook-queued-stop.md) left open. Two hosts shared 768 MiB. One had four suspended services with heaps of 130 MiB, which stored a counter 4 s after SIGTERM. When it shut down or was drained, they flushed after 4, 8, 12 and 16 s. Two successors started on the other host after 9 s and loaded the old counts, so acknowledged increments were lost. With 4 GiB, or on 2161006, all flushed after 4 s and the counts were correct.

**Cause.** A start on another host makes a stop urgent through a start notice, which goes only to the home. The drain has already moved the home.

**Why the queue stays.** Without it, simultaneous stops exhaust the host's memory, and the kernel kills instances that have not flushed and those of other services ([1020](1020-mass-stop-exhausts-host-memory.md)). That is worse than this bug, in which every instance still gets its SIGTERM.

**No fix was built.** One would need to send start notices to a draining former home too, and to make the successor wait for that host's queued stop. Making every stop urgent once the home has moved would bring 1020 back for drains.

**Test.** `TestStartOnAnotherHostMakesAQueuedStopUrgent`, marked as a known bug. It connects two managers and covers the missing notice, not the successor's wait. Its control keeps the home.
