# 1581: A queued request reached a domain's previous service

Found by the `records` tester. A request for a custom domain waited under `--queue-timeout` while the domain moved. The previous service received it 9 s after the acknowledgement.

## Cause

The gate compared the domain with the record only in `Acquire`.

## Fix

The lease keeps its domain. `SetRecord` rejects the requests that wait for a slot or an instance and whose domain the record no longer lists. The router resolves the domain again, as after a rejection by `Acquire`.
[1681](1681-leased-request-reached-a-domains-previous-service.md) covers a request that already has its final lease.

## Test

`TestRemovalOfADomainRejectsItsWaitingRequests`.

## Cost

One string for each lease, and one pass over a service's waiters for each new record.
