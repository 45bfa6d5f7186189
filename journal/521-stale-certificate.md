# 521: A stale router presented a previous owner's certificate

A known limit, which a tester reproduced: a router that was down during a domain's move, and restarted without a controller, presented the old certificate. Hosts refused the request, so the old page was never served.

## Cause

The router answered handshakes from its stored records, and only requests were checked by a host.

## Fix

While its feed is interrupted, a router asks the service's replicas during the handshake, with the new call `DomainService.CheckDomain`. A host that may admit requests reports a removal if its record is newer than the router's and lacks the domain. The router then treats the name as unknown. A first version failed the handshake, which differed from a current router's answer for a removed domain.

A router that reaches neither a controller nor a host of this release cannot know, and presents the stored certificate.

[1172](1172-certificate-after-a-move.md) and [1173](1173-certificate-of-a-deleted-project.md) correct what counts as a removal.

## Test

`TestStaleRouterPresentsNoCertificateOfAPreviousOwner`, which now uses real nodes, and also covers a deleted service and a domain that has not moved.

## Cost

Without a controller, each handshake with a supplied certificate makes a call to each replica, and waits for the first answer, for at most 1 s.
