# 1174: 304 in cases that the comparison of files missed

The `validators` tester found six cases that [778](778-stale-validators.md) missed. The first two below need a constant build time. A deleted service and a symbolic link were known before.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A superseded revision answered 304 on an existing connection | Its dates were in its `TrafficTarget` | It uses the dates of the current targets, which inherit those of the primary revision | `TestSupersededRevisionKeepsAmbiguousDates` |
| A deploy only added a page for which clients had the `index.html` fallback | Only paths of the cached manifest were compared | An added file's time counts if a cached file has it | `TestListAmbiguousDates` |
| The start command wrote the file, before a rollback | It is in no manifest | The dates from the older revision's deploy to the change count | `TestCachedPageThatTheCommandWroteIsReplacedAfterRollback` |
| The command selected another directory | The artifacts were equal | Every past date counts if the commands differ | `TestCachedPageOfAnotherCommandIsReplaced` |
| An older file returned to a path that the replaced revision lacked | Only that revision was compared | All retained ones are, if an added file predates it | `TestCachedPageOfARestoredPathIsReplaced` |
| The copy came from a pruned revision | Its manifest is gone | Every past date counts if a newer revision's times do not increase | `TestCachedPageOfAPrunedRevisionIsReplaced` |
| The copy came from a deleted service | Likewise | Every past date counts | `TestCachedPageOfADeletedServiceIsReplaced` |
| A symbolic link selected another file | Links were not compared | Every date of the replaced revision counts | `TestChangedSymlinkMakesEveryCachedDateAmbiguous` |
| A newer revision wrote the file during a split | The dates ended at the change | All later dates count for the older revision until the next change | `TestOlderRevisionConfirmsNoPageWrittenDuringASplit` |
| The copy came from a domain's previous service | Services were not compared | Every past date counts for the service that gains the domain | `TestCachedPageOfADomainsPreviousServiceIsReplaced` |

## Still open

A variable or the app's code can select another file, as `TestCachedPageOfAnUncomparedSourceIsReplaced` shows. Any deploy can do that, so a rule on dates would have to end 304 for all uploaded files. A request with only `If-None-Match` names no date, and rewriting `ETag` breaks apps that compare it with a value from a body.

For a path that only pruned revisions had, a prototype counted every past date whenever a deploy added an old file to a service with a pruned revision. Adding two unrelated files then turned the 304 of an unchanged page into 200, which later revisions inherit, so it was dropped.

A domain's previous service is unknown once the domain's tombstone has expired.

## Cost

A file with such a date gets 200 instead of 304, and no download of it resumes by date, until it has a newer time. A change reads the specs of its revisions once more, and a deploy that adds an old file compares every retained artifact. Speed was not measured.
