# 509: HTTP/2 requests were refused after a long boot or queue wait

The `history` tester sent four requests on one connection to an app that boots in 12 s. Three got `unavailable`.

## Cause

They waited in the router for the first stream's lease, so no host had extended their deadline of 10 s. A pooling proxy's streams waited too, although its connections are never pinned.

## Fix

Waiting streams inherit the wait timeout that the host reported to the first. A pooling proxy's streams do not wait. Restarting each stream's clock was rejected, since 250 streams could then wait 10 s each in turn.

## Test

`TestHTTP2SiblingsInheritTheWaitTimeoutOfTheFirstStream`, `TestStreamsOfAPoolingProxyDoNotWaitForEachOther`

## Cost

None.
