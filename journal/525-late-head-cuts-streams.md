# 525: A late HTTP/2 head cut every stream of its connection

The `connectors` tester stalled the network for 12 s inside one request head, and an event stream ended.

## Cause

The header timeout closed the connection, since a field block cannot be refused alone.

## Fix

It closes only a connection without streams. The block's size was already bounded.

## Test

`TestLateHTTP2HeadCutsNoOpenStream`

## Cost

None.
