# Closing client connections

Every router bug that a test found was in how a connection or stream ends.

## A FIN is ambiguous

A client that aborts must free its slot at once. A client that half-closes after its request is owed a response. Both send a FIN. Treating it as an abort loses responses; ignoring it holds leases until the deadline.

Only a write tells them apart, and before the response there is nothing to write, except that every response starts with `HTTP/1.1 `. The router writes its first byte early. A closed socket answers with a reset.

One byte was a wrong guess. Under the race detector the abort test over TLS failed once in three runs, with the lease still open. The likely sequence: Go's client sends close_notify, its reader consumes the probe, and only then does it close the socket, with no reset. Probes now repeat after 8, 32, 128 ms and so on, nine in all. The test then passed 15 of 15 runs.

## net/http cuts slow HTTP/2 downloads after GOAWAY

After a graceful GOAWAY, which every rollout and drain sends, net/http closes the socket one second after the last frame reaches the *kernel*. A slow client's next WINDOW_UPDATE hits a closed socket, and the reset discards what is unsent. Reproduced: the client got 118,653 of 524,288 bytes. The socket now lingers until the client closes, or until it has acknowledged everything and is silent for 10 s. HTTP/1 got the same check of the send queue.

## curl drops an HTTP/2 refusal during an upload

When a handler returns before the upload ends, net/http sends the response and RST_STREAM(NO_ERROR) together. That is legal, but Debian 12's curl exits with code 18 and no body. For a status of 300 or more the router now flushes and discards the upload for up to 250 ms first. Successful streams, such as gRPC calls, do not wait.

## Other rules

- An abort flushes first. A client that sees a reset before any response byte on a reused connection repeats its GET, which the app would see as a replay.
- A close-delimited response to an HTTP/1.0 client sets `SO_LINGER` to 0 until it is complete. Otherwise a SIGKILL of the router would send a FIN, and the truncated body would look complete.
- A connection counts as open until its output has drained, so a draining router cannot exit under the tail of a download.
