# 1780: The router decided one thing in several places

Five wrong answers had one cause: a decision was made again where its first result was not visible.

| Symptom | Second decision | Now |
| --- | --- | --- |
| An HTTP/2 connection went v1, v2, v3 after its service was deleted and deployed again | Each stream with the stale pin dropped it and chose a revision | The exchange pauses and calls `OnRerouted`. The stream joins the queue that serializes a connection's first requests |
| One connection reached both revisions of a split after a domain moved. HTTP/1 could overwrite a pin too | `moveToService` ignored the connection's pins | The same call |
| 404 for a name that exists | A stream shared the refusal of a sibling whose domain was removed | Siblings share a refusal only if their routes are equal |
| A router's crash ended a raw tunnel with a clean EOF | The router took the kind of tunnel from the request's first `Upgrade` field, and the host from the 101 | Both use the 101 |
| 502 from an h2c app for `Upgrade: tls/1.2` | The host searched the head for `TLS/` | One classifier, `http1.IterateUpgradeProtocols`, reads all fields without case or version |

A rerouted stream keeps its exchange. Starting a new one was rejected without a trial: the exchange already holds the body.

## A pruned revision

An idle keep-alive connection reached the current revision after ten deploys had pruned its own.

| Option | Why not, or cost |
| --- | --- |
| Keep revisions while a connection may be pinned | A stream can keep a connection for a day, so records and storage quotas would grow with the deploy rate. Not built |
| Refuse the request | A refusal without a fault. Kept only for a router that has missed the notice |
| Hosts notify routers | A new session frame, and a sleeping service's host does not know its routers. Not built |
| **Controllers notify routers** | One feed entry for each change of a service with over seven revisions. The router visits all connections, at most ten times a second. That pass is unmeasured |

The notice comes three deploys before the pruning. A revision that loses its traffic when it is already older, as at the end of a long split, has no such margin; a request in the 100 ms before the pass gets the refusal.

## `fetch()` over plain HTTP keeps its 307

There a script load and `fetch()` are byte-identical ([519](519-page-load-detection.md)). The script of a new page must come from the new revision, and a connection must stay on the old one.
Serving the old revision breaks the page, and serving the new one breaks the promise without telling the caller. The 307 keeps both, and is an explicit result that fails only a caller who forbids redirects. No rule on the request can do better.

## Tests

`internal/router/ingress/pinning_test.go`, `TestAppsResponseSelectsTheKindOfTunnel`, `TestTLSOfferReachesAnH2CAppInHTTP2`, `TestKeepAliveConnectionClosesBeforeItsRevisionIsPruned`.
