# 1682: A domain's move gave its queued requests `wake_timeout`

Found by the `tunnels` tester. A request had waited for 12 s under `--queue-timeout 60s` when its domain moved to a dormant service without that option. It got 503 at once.

## Cause

`Request.Restart` kept the arrival time, so the wait in the previous service's queue counted against the next service's 10 s. [1581](1581-queued-request-reached-a-domains-previous-service.md) made queued requests take that path.

## Fix

`moveToService` submits the request anew, with the current time. `Restart` no longer changes the service.

## Test

`TestMovedDomainRestartsTheWaitTimeout`.

## Cost

A request can wait for one more wait timeout for each move of its domain.
