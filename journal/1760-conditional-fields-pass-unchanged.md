# 1760: Conditional request fields pass unchanged

## Problem

Since [778](778-stale-validators.md), each change of traffic compared artifacts and stored the dates for which a file
server could confirm another revision's file. Hosts removed `If-Modified-Since` and `If-Range` with such a date.

That had two faults. It was incomplete: [1174](1174-remaining-stale-validators.md),
[1471](1471-promotion-confirmed-an-old-page.md), [1476](1476-deploy-confirms-a-page-written-during-its-build.md) and
[1633](1633-restore-confirms-a-lost-page.md) each found further cases, and four tests of known bugs remained. And it
broke a correct app: Nchan's long polling uses the field as a cursor, and received one message in a loop.

## Options

| Option | Result |
| --- | --- |
| Add the remaining cases | Impossible for files that an app writes or selects at run time. Each case also removes more cursors |
| Remove the field only from cache validations | A host cannot tell a cursor from a validator |
| Add the revision to `ETag` | Breaks apps that compare it with a value from a body (778) |
| Forward the fields, as RFC 9110, section 13.2.1, requires | Chosen. nginx 1.22.1 relays the same 304 for a changed file |

## Consequences

About 450 lines go, and with them a comparison of up to 5 s in each deploy. Cursors work. Unchanged files get 304 and
ranges again after a change of the command. A server that compares dates, such as Python's `http.server`, again
confirms a newer cached page after a rollback, as it does in a container. An ordinary deploy, whose changed files are
newer, is unaffected.

Field 3 of `TrafficTarget` is reserved. A stored record keeps it as an unknown field until its next change of traffic.

## Tests

`TestConditionalRequestsMatchThoseBehindNginx` sends nine conditional requests after each of seven changes. It
compares the status, the body and the fields that the app saw with those of the same directory behind nginx.
