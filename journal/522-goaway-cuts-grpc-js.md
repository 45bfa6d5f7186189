# 522: A deploy cut the end of a grpc-js stream

The `connectors` tester read 300 messages slowly across a deploy. Three of five streams lost their last messages, with `UNAVAILABLE`.

## Cause

After a GOAWAY and the last END_STREAM the connection ends, and grpc-js then fails each call whose messages it has not consumed.

## Fix

The first attempt blamed the router's FIN, and left the close to the client. The same three streams were cut. So grpc-js, recognized by its `User-Agent`, gets no GOAWAY for a deploy: the router removes the connection's pin, which has the effect of a reconnection. Its idle timeout is 24 h.

A router's drain must still send GOAWAY, and cannot see what the client has consumed. That case is open.

## Test

`TestGRPCJSChangesItsRevisionWithoutAGoAway`; the drain in `TestSlowGRPCReaderOutlastsTheIdleTimeout` is expected to fail.

## Cost

Idle grpc-js connections stay open longer. They can still be evicted.
