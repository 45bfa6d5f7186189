# 1681: After a router's pause, a request reached a domain's previous service

Found by the `tunnels` tester. A queued request got its lease while its router was paused, and then its domain moved. The previous service received it 2 s after the acknowledgement.

## Cause

The router sends a queued request only after its lease. [1581](1581-queued-request-reached-a-domains-previous-service.md) rejects only requests that still wait in the gate.

## Fix

`startRelay` checks the domain again before it takes a connection to the app, and returns the request to the router if the service has lost the domain. No byte has reached the app, so nothing is replayed.

## Test

`TestLeasedRequestFollowsADomainThatMovesBeforeItsDelivery` and `TestLeaseReportsTheRemovalOfItsDomain`.

## Cost

A request for a custom domain takes the host's core lock once more. A rejected upload gets 503 `unavailable` if the router has already dropped its copy of the body.
