# 681: An answered HTTP/2 upload kept its slot beyond a minute

Found by the `ledger` tester. The app answered 200 and never read, the client stayed connected with 20 MB unsent, and the slot was still taken after 130 s.

## Cause

The sentence that [543](543-answered-upload-loses-its-end.md) added to the manual omitted a condition: the minute applies once the client has sent everything.

## Decision

The code stays, and the manual has the condition. The request is an open stream of a live client, which can cancel it. Ending it would cut a stream that 2161006 keeps, and lose the body of an app that only pauses.
It is also a [known issue](../docs/known-issues.md), shown by `TestUnfinishedAnsweredUploadEndsIfTheAppStopsReading`.
