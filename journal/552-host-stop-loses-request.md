# 552: A graceful host stop gave 502 to requests in flight

## How it showed

With 15 ms of delay each way, the `history` tester got 18 `host_lost` in 53 graceful stops.

## Cause

For 50 ms after a lease, a router sends a request's bytes with its `ACQUIRE`. If they crossed the host's FIN, no `REJECTED` could prove that they were not delivered.

## Fix

The host pings a second time, 100 ms after the pong of [551](551-host-stop-cuts-responses.md), and rejects requests until that is answered. Later requests carry no bytes, and fail over. No new frame is needed, so older routers benefit too.

## Test

`TestGracefulCloseWaitsForAPausedRouterAndRejectsItsLastRequest`.

## Cost

A graceful stop takes 100 ms and two round trips longer.
