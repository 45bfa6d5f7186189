# 1476: A deploy confirms a page that was written during its build (open)

**Found by** the `sidecars` tester, as a gap in [1471](1471-promotion-confirmed-an-old-page.md). The old revision booted and wrote its page while the new one was built, which then answered 304 for it.

**Cause.** A change that creates its target adds no ambiguous dates.

**Open.** No fix was built. Adding the dates of the build would also end 304 for each file that a clone wrote at boot.

**Test.** `TestDeployConfirmsNoPageWrittenDuringItsBuild` is expected to fail. It sets the two file times instead of racing with a build.
