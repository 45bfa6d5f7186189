# 549: Request trailers failed another client's h2c request

## How it showed

The `clients` tester sent trailers that crossed a Go app's early response. The next client's request got 502 after a GOAWAY.

## Cause

Go takes HEADERS for a stream that it has closed for a connection error. The connection was already in the pool.

## Fix

Besides [540](540-unread-body-swaps-responses.md), a connection is not reused after request trailers or the app's reset, so the same client's next request is safe too.

## Test

`TestH2CConnectionIsNotReusedAfterRequestTrailers`.

## Cost

A new connection after each such request.
