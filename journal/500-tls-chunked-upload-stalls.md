# 500: A chunked upload over TLS stalled for good

The `clients` tester found it with Go's client behind HAProxy: 10 of 19,000 requests hung, and 2 lost their body after a complete response. It needs a path that splits TLS records, which loopback does not.

## Cause

A read of 64 KiB can complete a partial record, and then yields up to 80 KiB. Within that input an early chunk paused the client, and a later one overflowed the request's copy, which was dropped. The pause flag was computed from the copy's length, so it was cleared, and nobody resumed the connection.

## Fix

Only the call of `OnWritable` clears the flag. The copy is never dropped before the lease, whatever the size of an input, and the buffer reserves `reactor.MaxInputSize`. Raising the copy's limit alone would have kept correctness dependent on how much crypto/tls buffers.

## Test

`TestUploadWithASplitTLSRecordWaitsForItsInstanceAndArrivesWhole/chunked`

## Cost

A waiting upload reserves 84 KiB of the request buffer instead of 68.
