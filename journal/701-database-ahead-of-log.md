# 701: An intact database that was ahead of its log counted as corrupt

**Found by** the tester who reproduced the journal's open problems. After a crash of all nodes, a follower with a slow log reported a corrupt database, and two of three controllers did not form a quorum.

**Cause.** etcd applies committed entries while it still writes them to its log, so the database can reach the disk first. The checksum file had the same mistake: it could name an index that the log did not have yet, which made the log look corrupt.

**Fix.** `Verify` returns `ErrLogBehind`, and the start writes a log that continues the database and keeps the term and the vote. The applied index has no checksum, and a flipped bit there would skip entries, so a second value must confirm it: the term, the checksum file, the member list, or a record that the log cannot have written. The checksum file now says how many of its entries were not known to be synced.

**Left.** If all the missing entries are transactions that wrote nothing, no second value exists, and the database is repaired as before.

**Test.** `TestDatabaseAheadOfLogIsNotCorrupt`, and `TestControllerWithDatabaseAheadOfLogVotes`, which fails with a build of 2161006.

**Cost.** One linearizable read for each save of the checksum, and an optional field in its file.
