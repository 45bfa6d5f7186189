# When request bytes are sent, and how a request fails over

## Bytes with the ACQUIRE or after the lease

Sending bytes with the ACQUIRE saves a round trip. But if the host then goes silent, the request cannot move: it waits for the session timeout and ends as `host_lost`. The starting design sent early for services "known to be warm".

That rule tests the wrong thing. A host buffers an early request for a dormant service without harm; the risk is only that the *host* is gone. It also needs a table of services in the router. The rule now is: send early if this session granted a lease in the last 100 ms. That is one timestamp per session, and it bounds the loss to 100 ms of traffic.

Router CPU per request in µs (one event loop, wrk, 1 KB responses, three alternating runs, shared 32-core VM at load average 30 to 45). The second variant is the same code with `optimisticPeriod = 0`.

| Variant | 192 connections | 2 connections | Requests in 2 s over 2 connections |
| --- | --- | --- | --- |
| Early within 100 ms | 20.1 / 20.1 / 22.2 | 88 / 86 / 102 | 9,154 / 9,105 / 7,442 |
| Always after the lease | 21.5 / 20.5 / 22.7 | 142 / 122 / 145 | 5,902 / 6,962 / 5,093 |

Under saturation batching hides the extra frames. At light load early sending saves about a third. The per-service rule was not built.

Its cost, in one run: SIGSTOP of one of three hosts under 100 requests/s over 8 services. 3 of 2,500 requests, all within 50 ms of the stop, got `host_lost` after 20 s. Every other one succeeded, the slowest in 0.17 s. Services with cap 1 answered again 8.1 s after the stop.

On a quiet session a wake pays one round trip after the restore, since the host sends a single LEASED. In return a request survives the loss of its host during the restore or in the queue.

## Rounds

Leaving a silent home for good is wrong. If the home was only slow and the standby has no grant (cap below 4), the request would be refused without any fault. So `unavailable` is never final before 10 s: the request tries every usable host, waits 20 to 320 ms and starts again with the current shard map. From the second round on it stays on a silent session for 1 s more. Otherwise a host that always takes 300 ms would never get to answer. Any other code is final once the hints are used up, so overload is refused promptly.

## Aborted requests and the cap

Controllers free a fenced host's slots from the routers' counts. The first version kept an aborted request charged only if its session was already silent. Modelling the router for the simulator showed the hole: the client aborts within the 250 ms before silence is detected, the paused host never sees the RESET, the app keeps running, and the new home admits a second request at cap 1. Now a ping follows each such RESET, and the request counts until the pong.

## Buffer fairness

A per-service limit alone fails when several services flood at once, and eviction would refuse requests that were already accepted. The buffer uses a dynamic threshold: a service may grow while it holds no more than is free. With 9 flooding services and 1,000 slots, each gets 100 and 100 stay free (`TestFloodingServicesLeaveAShareFree`). Every request reserves before its ACQUIRE, warm ones too, because once bytes are sent a refusal could no longer say "delivery none".
