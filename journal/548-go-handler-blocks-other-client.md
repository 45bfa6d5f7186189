# 548: A Go handler that worked on blocked another client

## How it showed

The `clients` tester's handler flushed a whole response and slept. Another client's request then got no result.

## Cause

Go reads a connection's next request only when the handler has returned, and the host had pooled the connection at the response's last byte.

## Fix

That of [540](540-unread-body-swaps-responses.md). A client can delay only itself, as it can without Cirrus.

## Test

`TestClientsShareNoAppConnection`.

## Cost

That of [540](540-unread-body-swaps-responses.md).
