# 1704: An unused instance prevented a suspension

**Found by** the `apps` and `history` testers. A burst of 150 requests started a second boot of 1 s, and the first instance served all of them. The next wake booted, in 3 of 3 bursts.

**Cause.** The unused instance became ready last, so it reached its idle timeout last. The used one got SIGTERM because it was not the last, and the unused one because it had answered no request.

| Option | Decision |
| --- | --- |
| Suspend the unused instance | No. It loaded its data while the other still changed it, and the clients' sessions are in the other |
| Keep the used instance until the other's deadline | No. It prolongs the idle timeout, and a boot may wait for a lock that the used instance holds |
| Stop unused instances just before the last used one | Chosen. The wake after each of three such bursts resumed, in 10 to 14 ms instead of 1.04 s |

**Test.** `TestUnusedInstanceStopsBeforeTheLastUsedOne`.

**Remainder.** If the surplus boot outlasts the used instance's idle timeout, nothing is suspended and the next wake boots. Aborting that boot would kill an app that may be in a migration.
