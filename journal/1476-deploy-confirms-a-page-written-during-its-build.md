# 1476: A deploy confirms a page that was written during its build

**Found by** the `sidecars` tester, as a gap in [1471](1471-promotion-confirmed-an-old-page.md). The old revision booted and wrote its page while the new one was built, which then answered 304 for it.

**Cause.** A change that creates its target added no ambiguous dates. More generally, every date counted as safe unless a rule named it, although another revision can map a URL to any file.

**Fix.** Each change of revision, and each added domain, stores its time plus 1 min. Hosts remove every `If-Modified-Since` up to that date. The minute covers what the previous revision writes until the change has reached every host. This also fixes the cases of [1174](1174-remaining-stale-validators.md) in which a variable selects an older file, or the copy's source is forgotten.

**Rejected without being built.** Making all those dates ambiguous would replace the comparison of files. But it also removes `If-None-Match` and `If-Range`, so after a second deploy no browser would get 304 for a content-derived `ETag` of an uploaded file, and no download would resume by date. Removing every `If-Modified-Since` for good would break apps that use it as a cursor.

**Tests.** `TestDeployConfirmsNoPageWrittenDuringItsBuild`, which sets the two file times instead of racing with a build, `TestCachedPageOfAnUncomparedSourceIsReplaced`, `TestDomainWithAnUnknownHistoryConfirmsNoEarlierDate` and `TestChangeKeepsValidationByEntityTagAndByLaterDate` fail without the fix. The tests of the comparison keep their assertions, but now send `If-None-Match` too, since a date alone no longer reaches the app. `TestChangedSymlinkMakesEveryCachedDateAmbiguous` was run with its fix disabled, and failed.

**Still open.** An `ETag` from an equal size and time: `TestCachedPageWithAnEqualSizeAndTimeIsReplaced`. A superseded revision can also write a file after the minute, for a connection that it still serves; that has no test.

**Cost.** After a service's second revision or first domain, a server without `ETag` answers 200 instead of 304 for every uploaded file. A service of an earlier release gets the rule at its next change.
