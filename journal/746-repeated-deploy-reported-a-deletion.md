# 746: A repeated first deploy was told that its service had been deleted

**Found by** the `deploys` tester, in 129 of 7,070 repetitions that overlapped the original request.

**Cause.** The service record came from the mirror, and the operation log from the database, which can be newer. A repetition commits no transaction, so no condition detected that. The same race could push the old record, and so acknowledge a change before a spread's traffic had shifted. The tester suspected that but did not see it; a test with a paused mirror shows it.

**Fix.** A repetition waits until the mirror has reached the log's revision, and reads the record again, before both the check and the push.

**Test.** `TestRepeatedRequestWithRecordFromBeforeTheCommit`, `TestRepeatedRequestWaitsForTheMirror`.

**Cost.** None.
