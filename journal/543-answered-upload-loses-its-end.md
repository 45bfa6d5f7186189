# 543: An upload that got 202 did not reach the app whole

## How it showed

It was among the developers' known bugs, and was reproduced with an app that answers and reads the body later. The app got a part of it, or was stopped before it had read any.

## Cause

Once the client had left, the host dropped its buffer after 30 s, whatever the app did. And the lease ended when the body was in the kernel, so the idle timer ran while the app had yet to read it.

## Fix

When a response to a request with a body ends, the host asks `sock_diag` for the receive queue of the app's socket. While that, the host's socket or its buffer holds a byte, the lease continues. It ends after a minute without progress, the same time as for an unanswered upload. If the query fails, the host sends its FIN and waits for the app's close.

## Other attempts and options

Waiting for the app's close after every body needs no query. It was not built, because the slot would outlast the response, and a client at a cap of 1 would be refused by its own previous request.

## Test

`TestLeaseLastsUntilTheAppHasReadAnAnsweredUpload`, `TestAnsweredUploadEndsIfTheAppStopsReading`.

## Cost

An ioctl and a netlink query for each HTTP/1 request with a body, and one descriptor for each instance that has had one. An app that never reads a body and keeps the connection holds a slot for a minute.
