# 542: Trailers beside a length hid a truncation, or were dropped

## How it showed

The `clients` tester had an h2c app announce 100,000 bytes and a trailer, and send 40,000. The client saw a clean end. The trailers of an HTTP/2 request with a length never reached an HTTP/1 app.

## Cause

HTTP/1.1 has trailers only after a chunked body. The host removed the response's length before it parsed the head, so nobody checked it. The router kept the request's length, so there was nowhere to put its trailers.

## Fix

Both directions now send such a message chunked, and check the announced length themselves. Trailers that a message with a length does not announce are still dropped on an HTTP/1.1 hop, since the head has gone by then. The docs say so.

## Test

`TestH2CResponseWithTrailersIsCheckedAgainstItsLength`, `TestTrailersOfAnHTTP2RequestWithALengthReachTheApp`.

## Cost

The app sees no `Content-Length` on an HTTP/2 request that has a `Trailer` field.
