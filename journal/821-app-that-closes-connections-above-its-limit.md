# 821: Idle connections of departed clients filled an app's connection limit

Left open by [676](676-idle-connections-blocked-an-h2c-app.md). A Go server closed connections above 32. Of 200 clients in sequence, 20 got 502 in either protocol, and four instances were retired. The last release answered all.

## Cause

Each client left an idle connection, up to 128. Eviction began only when a new connection was slow, and a closed one is not.

## Fix

Each dial closes one idle connection other than the oldest, so a pool has at most one more connection than its peak of concurrent requests. All 200 clients then got 200.
Learning the limit from the first failure would have cost one request per instance.

## Test

`TestIdleConnectionsOfDepartedClientsAreBounded`, which now expects 2 connections, not 128. `TestClientsShareNoAppConnection` alternates two clients, not three.

## Cost

Many keep-alive clients with few concurrent requests mostly get a new connection for each request, as with apps in other languages. That was not measured.
