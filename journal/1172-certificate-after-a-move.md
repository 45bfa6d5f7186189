# 1172: An untrusted certificate after a domain's move

The `validators` tester found this regression of [521](521-stale-certificate.md). A domain moved between two services of one project. Routers of a paused controller presented the self-signed certificate for about 1 s, and a router that restarted without a controller did so throughout.

## Cause

A host reported a removal whenever the old service lacked the domain, and the router acted on it at once.

## Fix

`ServiceRecord.moved_domains` lists the last 32 domains that left the service for another of its project, and a tombstone keeps them. A host reports no removal for these. After a reported removal, the handshake waits for the feed and selects again, because the domain may have been added since.

At first, a later removal of the domain did not update that list, so a router that missed both changes presented the stored certificate. The registry now indexes the lists. The transaction that removes a domain, or deletes its service, also removes it from the lists of up to 64 former services. `domain remove` waits for their hosts.

## Tests

`TestStaleRouterPresentsNoCertificateOfAPreviousOwner`, `TestRemovalUpdatesEveryFormerService` and `TestWaitForReplacementReturnsTheNextEntry`.

## Cost

Up to 32 names in a service's record. Without a controller, a handshake for a removed domain takes 3 s longer. The index decodes each service record at the start and at each change, which was not measured.
