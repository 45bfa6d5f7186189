# 533: HTTP/2 clients on slow links got 503 from an idle app

The `stacks` tester loaded 60 pages of 100 images over links of 2 Mbit/s. 330 images were refused. Entry 506 had caused this.

## Cause

Above a project's share of unread responses, a connection's further streams wait. They were refused after 10 s even if the client was reading, and the wait also used up their timeout for finding an instance.

## Fix

Only a connection that does not read has its waiting streams refused. A stream's wait timeout starts when it gets its turn.

## Test

`TestThrottledStreamsOfASlowReaderAreAllServed`

## Cost

A slow reader's streams stay in the request buffer for longer.
