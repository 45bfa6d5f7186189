# 506: Unread HTTP/2 responses exhausted the router's memory

The `clients` tester opened 40 connections, sent 250 requests on each, and read nothing. The router grew by 914 MB with no open request.

## Cause

A response that fits the session's window ends on the host, which releases its lease. The router kept it under no limit but a timer.

## Fix

Those bytes are charged to the project in a pool of 256 MiB. While a project exceeds its share, each of its connections runs 16 streams and the others wait, and a connection that reads under 16 KiB in 10 s loses its ended responses. The same case now grows the router by 227 MB.

A byte limit for each connection was rejected: all 250 streams start before the first response, so it could only reset them, and would cut a browser on a slow link. Response heads have no flow control, and are not charged.

## Test

`TestUnreadHTTP2ResponsesLimitTheStreamsOfTheirProject`, `TestStalledHTTP2ClientLosesItsResponsesAboveTheProjectShare`

## Cost

Above its share, a project's HTTP/2 clients are slower and can get `queue_full`.
