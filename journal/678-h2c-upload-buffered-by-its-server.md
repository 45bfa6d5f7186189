# 678: An h2c upload that got 202 lost what its server had buffered

Found by the `ledger` tester, as a case that [543](543-answered-upload-loses-its-end.md) missed. A Node app answered at once and stored the body slowly. Of 40 to 60 KB it got 32,768 bytes.

## Cause

The whole body fitted into the stream's window, so the host closed the connection with the response. Node then destroys the stream with its buffer.

## Fix

After a request with a body, the host sends GOAWAY and leaves the close to the app, for up to a minute. Go servers and gRPC calls are exempt, since their response ends the handler's input.

Keeping each such connection without GOAWAY would leave thousands open in a busy app. WINDOW_UPDATE is no evidence of a read, since a server may send it only at half the window. Neither was built.

## Left

The connection holds no lease, or a client at a cap of 1 would be refused by its own previous request. So an idle stop sends SIGTERM to a handler that still reads, as to any work after a response. With 2,048 idle connections on the host, it closes at once as before.

## Test

`TestH2CAppClosesTheConnectionOfABodyThatItMayHaveBuffered`.

## Cost

A server that ignores GOAWAY keeps one connection for a minute after each such request.
