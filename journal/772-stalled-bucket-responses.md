# 772: A stalled bucket response hung a backup

A tester who followed up leads from the code (the `leads` tester) stopped one response of the bucket after its head. `cirrus backup` had neither ended nor failed after 170 s.

## Cause

The S3 library's transport has a timeout only for the head of a response.

## Fix

Each read or write of a bucket connection sets a deadline of one minute. That covers objects, listings and uploads. A deadline for a whole operation would also end a long listing that makes progress.

## Test

`TestResponseThatStallsInItsBodyTimesOut`

## Cost

Idle connections to the bucket close after 30 s instead of 60.
