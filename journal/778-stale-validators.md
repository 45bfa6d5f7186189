# 778: 304 for a page that a deploy or rollback has changed (open)

The manual disclosed this, and a tester reproduced it with Express and with Python's `http.server`. An app derives `ETag` and `Last-Modified` from a file's size and modification time. After a rollback that time goes backward, and with a constant build time it does not change. A container image behaves the same.

## Options

None was implemented.

- Giving a changed file the time of the deploy breaks the promise that files keep their modification time. It also makes an artifact's digest depend on the service's history, and does not cover a rollback.
- The router could drop `If-Modified-Since` after a rollback. That needs a new field in the service's record, and does not cover `ETag`.
- The router could add the revision to each `ETag`. That changes the validators of apps that use them for their own data, as with `If-Match`.

Test, expected to fail: `TestCachedPageIsReplacedAfterRollback`.
