# 1070: A successor overtook a stop that waited for another service

**Found by** the `reservations` tester, as a regression of [1020](1020-mass-stop-exhausts-host-memory.md). On a host with 900 MiB, an instance with a heap of 370 MiB shut down for 50 s. The stop of a small service waited for it, although the memory was free. Its successor loaded a counter before the flush, so an acknowledged increment was lost. A deploy took 41 s.

**Cause.** The queue had no priority for a stop for which a start or a build waits, and a start waited for only 2 s.

**Fix.** A stop is urgent once its service starts an instance or a build, on this host or according to a start notice. It then retries at once, and ignores reservations of other stops that are older than 1 s, as before 1020. A stop with kept connections also becomes urgent after 45 s, since the host closes them after 60 s.

That alone would begin the shutdown at the wake, by which time it would have ended without the queue. So a start also waits for the time that the stop was queued, up to 11 s.

The tester's counter was then correct, and the deploy took 0.6 s.

**Tests.** `TestUrgentStopDoesNotWaitForOtherStops`, `TestStartWaitsForTheTimeThatAStopWasQueued`, `TestUrgentStopUsesMemoryThatOtherStopsHaveNotLoaded`.

**Cost.** Many urgent stops can exhaust the memory, as before 1020. That includes the rest of a queue of over 45 s, such as that entry's drain of 117 s. A clone's wake can reach its timeout of 10 s behind a queued shutdown of that length.

**Limits.** A successor can still overtake a queued shutdown that takes longer than that wait. A successor on another host never waits, and notifies only the home, which a draining host no longer is. Neither case was run.

**Later.** [1090](1090-successor-overtakes-stop-on-draining-host.md) covers other hosts, and [1092](1092-wait-for-queued-stop-exceeds-wake-timeout.md) the wake timeout.
