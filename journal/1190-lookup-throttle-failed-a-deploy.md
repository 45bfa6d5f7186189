# 1190: The throttle on missing names failed a Bundler app's deploy

**Found by** the `libraries` tester, after [655](655-costs-of-the-artifact-file-system.md). An app with 300 gems did not listen within 30 s.

**Cause.** `require` searches each gem's directory, so the missing names grow with the square of the gem count. Each artifact had 2,000 a second, whatever its instances' number and CPU limits.

**Fix.** Lookups are not throttled while an instance of the artifact boots, which the boot timeout bounds. Otherwise the rate is 5,000 a second for each core of the instances' CPU limits, with a burst of 1 s. Delays below 10 ms accumulate.

**Wrong guesses.** With `--cpu 0.25`, the old throttle let a loop of lookups use 0.36 cores of the host. Load was suspected first, but a quiet machine gave the same figure. A smaller burst alone changed little.
Fewer sleeps gave 0.24 to 0.27 cores, and the lower rate 0.20. Beside other test runs, the host used up to 0.26 cores with only cached reads; that cause was not identified.

**Test.** `TestOnlyRepeatableRequestsAreThrottled`, `TestThrottleFollowsTheCPULimitsOfTheArtifactsInstances`.

**Cost.** The deploy takes 13 s, against 6 s without the artifact file system. Below `--cpu 0.4` the rate after the boot is lower than before, and below `--cpu 2` the burst is.
