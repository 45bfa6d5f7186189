# Uploads that continue after the response

## Problem

A complete response ended the stream in both directions. An app that answered 202 and then read the body
got none of it, and its client saw success.

## Options

1. Hold back the response's end until the upload is delivered. It needs no protocol change, but deadlocks
   with a client that waits for the end before it sends, or that stops sending after an error status.
2. End the stream at the response, and deliver the rest without a lease. The request is then open in the
   app and uncounted, and the reaper may stop the instance.
3. A frame `EARLY_END` ends the response for the client. `END` and the release follow once the body is in the
   kernel or the app has closed the connection.

Option 3 was built. The next request on that client connection waits for `END`, so it never meets its own lease.

The first version passed its tests and still had three ways to lose the last bytes, found by reading. All
follow from a client that closes as soon as it has sent them:

- The router's HTTP/2 stream dropped what waited for the session's window. It now forwards that first.
- The router's `RESET` made the host drop its buffer. The host now keeps the lease for up to 30 s.
- Closing an h2c connection can destroy a stream whose handler has not read it all. It now stays open for 30 s.

A connection is no longer reused after a request with a body and a status of 300 or more. A simple server that
refuses without reading would take that body for the start of another client's request.
