# 796: SIGTERM of a worker left a truncated response that looked complete (partly open)

Found by the `ledger` tester: 9 of 385 deaths 0.5 s after the head, and 238 of 238 right after it.

## Cause

SIGTERM and SIGPIPE counted only once an inspection had followed the head, because apps end helpers with them.

## Fix

More than 250 ms after the head, by the kernel's time stamp, they count for any process that may hold the connection. The first case then missed 0 of 400.

The second is open. A pool that is terminated just before the response gives the same events, and the host cannot order a signal against a write. Counting both would reset every such response.

Two stricter rules were built and dropped. The table counts resets in runs of 300 requests, at a load average of about 230.

| SIGTERM counts | Truncated body | Complete, after `terminate` and `join` | Complete, after `terminate` alone |
| --- | --- | --- | --- |
| From 250 ms after the head (kept) | 12 | Not run | 3 |
| From the head | 222 and 267 | 0 | 74 |
| Always | 300 | 228 | Not run |

Exact time stamps would not help. A helper that the app does not wait for can die after the head, with the inherited connection open, as a writer does.

Test: `TestSIGTERMAfterTheHeadNeedsNoNewInspection`, and the known bug `TestWriterOfACloseDelimitedBodyIsToldFromAHelper`.

## Cost

None.
