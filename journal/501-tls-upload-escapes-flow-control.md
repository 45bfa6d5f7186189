# 501: An upload to a starting service escaped flow control

The `clients` tester sent 400 MiB over TLS to a booting service. The router took all of it, and the host grew by about 900 MB.

## Cause

The copy was dropped before the lease, as in entry 500. Without a lease, the router paused by the copy's length, which was then zero for good. The host trusted the sender to keep to the window.

## Fix

The copy is kept until the lease. Both ends of a session also reset a stream with over 4 MiB unconsumed. The first plan, the window plus one read, was wrong: the router deliberately flushes up to 3 MiB of an answered HTTP/2 upload.

## Test

`TestUploadWithASplitTLSRecordWaitsForItsInstanceAndArrivesWhole/sized`, `TestStreamThatBreaksALimitEndsAlone`

## Cost

One comparison per DATA frame. The protocol is unchanged.
