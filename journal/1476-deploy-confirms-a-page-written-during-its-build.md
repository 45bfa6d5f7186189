# 1476: A deploy confirms a page that was written during its build (open)

**Found by** the `sidecars` tester, as a gap in [1471](1471-promotion-confirmed-an-old-page.md). The old revision booted and wrote its page while the new one was built, which then answered 304 for it.

**Cause.** A change that creates its target adds no ambiguous dates.

**Failed attempt.** Each change of revision, and each added domain, stored its time plus 1 min, and hosts removed every `If-Modified-Since` up to that date. That fixed this case, and those of [1174](1174-remaining-stale-validators.md) in which a variable selects an older file or the copy's source is forgotten. But after any second deploy, an app that uses the field as a cursor repeated a message in a loop ([1630](1630-removed-validator-was-a-cursor.md)), so it was reverted.

**Open.** Adding the dates of the build would also end 304 for each file that a clone wrote at boot. A superseded revision can also write a file long after the change, for a connection that it still serves.

**Tests.** `TestDeployConfirmsNoPageWrittenDuringItsBuild` is expected to fail. It sets the two file times instead of racing with a build. `TestDeployConfirmsNoPageThatASupersededRevisionWrites` shows the later write.
