# 861: Each event loop kept two idle connections (partly open)

Left by [821](821-app-that-closes-connections-above-its-limit.md). The `replay` tester sent 400 requests one at a time through six routers to a host with eight event loops. The Go app closed connections above 10, and 155 requests got 502.

## Cause

Each loop has its own pool, and each pool spared its oldest connection to measure the app's keep-alive timeout.

## Fix

Only one pool of an instance spares another client's connection. All 400 requests then got 200, with at most 8 connections, in one run.

Limits of 3, 4 and 6 still failed 228, 219 and 108 requests. Now, once an app has closed a new connection unanswered beside kept-alive ones, each loop closes an idle one.
From then on, a dial that replaces nothing in its own pool replaces a connection of another loop. One request of 400 failed at each limit, in one run.

## Open

That first failure of each instance remains, and is in the [known issues](../docs/known-issues.md). A dial also does not wait for the other loop's close.

A prototype that shared the bound from the start failed no request. It was dropped because it affects every Go app: 48 keep-alive clients needed 274 connections instead of 140,
and each close can [cancel a handler after its last byte](1122-complete-response-looked-like-a-disconnect.md).

## Test

`TestIdleConnectionsAreBoundedOverAllLoops` and `TestLoopsShareTheirBoundAfterARefusedConnection`.

## Cost

The other pools keep one idle connection fewer, so a returning client may need a new one. A handler's panic on a new connection also starts the shared bound. Speed was not measured.
