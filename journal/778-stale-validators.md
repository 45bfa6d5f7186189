# 778: 304 for a page that a deploy or rollback had changed

The manual disclosed this, and a tester reproduced it with Express and with Python's `http.server`.

## Cause

A file server derives `ETag` and `Last-Modified` from a file's size and modification time. After a rollback that time goes backward, and with a constant build time it does not change.

## Fix

At each change of traffic, the controller compares the artifacts and stores, for each serving revision, the dates for which it could confirm another revision's file. The host removes the cache validation from a `GET` or `HEAD` with such a date. An ordinary deploy, whose changed files are newer, stores none.

RFC 9110, section 13.2.1, tells an intermediary to forward conditional fields. So the removal is limited to those dates. Two simpler designs were rejected without being built: removing every `If-Modified-Since` ends 304 for all static files, and adding the revision to `ETag` breaks apps that compare it with a value from a body.

## Still open

[1174](1174-remaining-stale-validators.md) fixes further cases, and lists those that remain.

## Tests

`TestCachedPageIsReplacedAfterRollback`, `TestCachedPageIsReplacedAfterDeployWithAConstantFileTime`, `TestRunningRevisionConfirmsNoPageOfItsCanary`, `TestListAmbiguousDates`, `TestRemoveAmbiguousValidation`.

## Cost

A change reads two manifests, and the changed blobs of files with an equal size and time. If it finds a date, it does so for every retained revision, for at most 5 s in total. From its second distinct build on, a service with a constant build time gives browsers no 304 and resumes no download by date.
