# 553: The sixteenth interim response failed the request

## How it showed

The `clients` tester kept a request alive with `102 Processing`, and got 502 after sixteen.

## Cause

Heads are outside flow control, so the host limited their number, the final one included.

## Fix

The limit is now the 1 MiB that sixteen heads could take, and further interim heads are dropped. That is about 40,000 plain ones.

## Test

`TestInterimResponsesNeverFailARequest`. It replaces the case that required the failure.

## Cost

None.
