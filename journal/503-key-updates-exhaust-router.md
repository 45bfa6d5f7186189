# 503: TLS key updates grew a connection's output without a bound

The `edge` tester sent 64 MiB of KeyUpdate messages between the bytes of an upload, and read nothing. The router's heap grew by as much.

## Cause

crypto/tls answers each message, and relies on a blocking socket for backpressure. Here it writes to memory, below the handlers that watch the output.

## Fix

The connection fails once replies have added 64 KiB to an output that has not been empty since. Pausing the read instead would have left the connection and its lease to the service's deadline.

## Test

`TestOnlyUnreadRepliesToKeyUpdatesEndAConnection`

## Cost

A client may request about 2,400 key updates while it reads nothing.
