# 1691: After a domain's move, one connection reaches both revisions of a split (open)

**Found by** the `transcripts` tester. Twenty streams of one HTTP/2 connection waited for a slot while their domain moved to a service with an even split. About half reached each revision.

**Cause.** `moveToService` clears the revision of each exchange. It neither reads the connection's pin for the next service nor waits for a sibling's lease.

**Open.** No fix or test was built, for lack of time.
