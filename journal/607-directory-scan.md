# 607: A directory scan skipped and repeated entries after a resume

Found by the `suspension` tester: 1,363 of 3,000 entries in `/tmp`, and 834 in `/app`.

## Cause

A directory's position depends on the order in which its entries were created, and a restore uses another order.

## Fix

The checkpoint refuses a directory whose position is neither its start nor its end.

Test: the case `directory_scan` of `TestUnsupportedStateIsNamed`.

## Cost

An instance that is idle in the middle of a scan gets SIGTERM.
