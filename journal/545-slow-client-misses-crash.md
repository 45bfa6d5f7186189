# 545: A slow client got a truncated download as complete

## How it showed

The `clients` tester killed a worker that had 80 open streams, and read a download 2 s later. It ended in a last chunk.

## Cause

The search for the worker skipped processes with over 64 descriptors, and the fallback remembered a crash for 250 ms. Backpressure delayed this exchange's check beyond that.

## Fix

That of [544](544-worker-crash-looks-complete.md). A crash stays with each exchange that it concerns.

## Test

`TestSlowClientSeesTheCrashOfABusyWorker`.

## Cost

See 544.
