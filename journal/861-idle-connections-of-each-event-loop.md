# 861: Each event loop kept two idle connections (partly open)

Left by [821](821-app-that-closes-connections-above-its-limit.md). The `replay` tester sent 400 requests one at a time through six routers to a host with eight event loops. The Go app closed connections above 10, and 155 requests got 502.

## Cause

Each loop has its own pool, and each pool spared its oldest connection to measure the app's keep-alive timeout.

## Fix

Only one pool of an instance spares another client's connection. All 400 requests then got 200, with at most 8 connections, in one run.

## Open

Each loop still keeps one connection, or two for a client that returns after the reuse window. A bound over all loops needs a dial to wait for a close on another loop, which was not tried. It is in the [known issues](../docs/known-issues.md).

## Test

`TestIdleConnectionsAreBoundedOverAllLoops` covers both parts.

## Cost

The other pools keep one idle connection fewer, so a returning client may need a new one. Speed was not measured.
