# 1690: A domain's removal gives 404 for the service's other names (open)

**Found by** the `transcripts` tester, as a regression of entry 1581. One new HTTP/2 connection sent streams for several names of a service within 100 ms. The first waited for a slot, its domain was removed, and all got 404.

**Cause.** `releaseSiblings` copies the first stream's refusal to each sibling of the same service, but a refusal can now depend on the domain.

**Open.** No fix or test was built, for lack of time. Siblings should share a refusal only if `route.Domain` is equal too. The fix of 1581 stays, because a delivery to a domain's previous owner is worse than this refusal.
