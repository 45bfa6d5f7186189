# 667: One silent name server failed every lookup

Found by the `suspension` tester. With `options timeout:1` and a silent first server, no instance resolved a name.

## Cause

The app's timeout for its one server, the proxy, was shorter than the proxy's fixed 2 s for each upstream server.

## Fix

The proxy divides the configured timeout among the servers, and keeps earlier queries open, so a slow server can still answer. Raising `timeout` in the sandbox's file was rejected: a snapshot has already read it.

Test: `TestDNSFailsOverWithinTheAppsTimeout`.

## Cost

A slow query can hold one socket for each server.
