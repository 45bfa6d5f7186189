# 541: One client's exception in FastAPI failed another's request

## How it showed

The `clients` tester let a handler or a background task raise under uvicorn with a keep-alive timeout of 65 s. Another client got 502, or its stream was cut.

## Cause

uvicorn closes the connection when the ASGI call raises, which can be long after a complete response. The host had given the connection to another client by then.

## Fix

That of [540](540-unread-body-swaps-responses.md). uvicorn's connections are no longer reused, even for the same client.

## Test

`TestConnectionIsReusedOnlyIfTheAppCannotCloseItUnread`.

## Cost

That of [540](540-unread-body-swaps-responses.md).
