# The gate decides custom domains and previews

## Problem

A router mapped a custom domain to a service key, and the host saw only the key. A paused or restarted router
therefore sent a moved domain's requests, with their cookies, to the previous owner. Separately, the gate admitted
a preview of any retained revision, so ten old versions of each service were public.

## Domains

| Option | Verdict |
| --- | --- |
| Routers hold a lease and stop when it expires | Routers must serve while controllers are down. Not built |
| Every host follows every domain record | A move would wait for all hosts, not for one shard's. Not built |
| The service record lists the domains that it has lost | Needs no migration, but grows without bound and fails open. Not built |
| The service record lists its domains, and `ACQUIRE` names the domain | Chosen. It reuses the push and the fencing of a deploy |

A request without a custom domain pays one byte in `ACQUIRE` and one string comparison. A dormant service pays one
nil map. I did not time either.

My first plan answered a mismatch with a final 503. That would have made a move between two services of one project
refuse requests for the milliseconds in which hosts and routers disagree, where it had refused none. The gate now
answers `unavailable`, and the router resolves the domain again before each attempt. A router that stays cut off
gives 503 at its failover timeout.

A controller can die between commit and push. If the domain then moves again, from A to B to C, the second change
knows only B. `previous_service_keys` records A, and each change first completes the push of the one before it.

Stored services have no list, so every controller fills the missing ones when it starts. That runs beside the feed
and not before it, because a full store must not keep a controller from starting. Gates refuse the domain meanwhile.

My first end-to-end test paused the router, moved the domain and resumed it at once. It passed 3 of 3 times with the gate's
check disabled, probably because the router applied its buffered feed first. The test now restarts the router from its disk while the controller is paused.

A stale router still presents the previous owner's certificate. No host takes part in the handshake.

## Previews

A revision answers at its preview name while it has traffic or is in `preview_revisions`. `--no-traffic` and
`cirrus preview` add it. Gaining traffic removes it, so that the preview ends with the traffic; removing it at the
loss of traffic would have discarded an explicit request made in between. A list of disabled previews would have
left every stored revision public. Pinned connections are not previews and still reach their revision.
