# 524: A deploy cut the streams of Java's HttpClient

The `connectors` tester saw an event stream and a POST fail with `GOAWAY received` on JDK 17.0.15.

## Cause

That client closes its connection at any GOAWAY.

## Fix

For that `User-Agent`, a deploy removes the connection's pin instead, and any other GOAWAY waits until no stream is open. Only deferring it would have kept a busy client on the old revision.

## Test

`TestJavaClientGetsNoGoAwayWhileAStreamIsOpen`

## Cost

A Java client that always has a stream open delays a router's drain.
