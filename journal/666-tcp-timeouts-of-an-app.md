# 666: An app's TCP timeouts had no effect

Found by the `suspension` tester. libpq with `tcp_user_timeout=3000` waited over 400 s for a silent database.

## Cause

The app's connection ends at the relay, whose kernel acknowledges everything.

## Fix

The host copies the socket's keep-alive options and user timeout to the remote socket, through `pidfd_getfd`: once within a second of the connect, and again while the peer misses acknowledgments. A fixed user timeout was rejected, because it also aborts slow receivers. A kept connection returns to the host's settings.

Test: `TestAppsTCPTimeoutsDetectASilentPeer`.

## Cost

Two `getsockopt` calls a second for each relayed connection, and one scan of the app's descriptors for connections older than 0.5 s. The app sees `ECONNRESET`, not `ETIMEDOUT`.
