# Where the lease count lives

## Problem

An instance may stop only when no request or stream uses it, and the open count of a service may
never exceed its cap. Both depend on one number per instance. Requests reach an instance through any
of up to hundreds of routers, streams last hours, and any process can die between an increment and
its decrement. At the target load the number changes 120,000 times a second.

Two races decide the design:

1. **Reaper against arrival.** The idle timer fires while a request is on its way.
2. **Owner death.** The process that should decrement is killed, paused or cut off.

## Options

The options were compared by reasoning and with earlier measurements of etcd; only the last was built.

| Location | Cost per request | Reaper race | Owner death | Cap |
| --- | --- | --- | --- | --- |
| Each router counts its own | None | The reaper must ask every router, and one paused router blocks all reaping | The count vanishes with the router, but nobody can tell a dead router from a slow one | Soft, or a second protocol |
| etcd | Two transactions. Three members sustained 15,116 a second with 256 writers, an eighth of the need, and 2 ms each with one writer | Solved by compare-and-swap | Lease expiry, which cuts streams when the store is down | Hard while the store is up |
| A home on another machine | One round trip before the first byte | A stop and an acquire cross on the network | Needs reconciliation | Hard until the home fails |
| Polled metrics | None | A grace period, which is a guess | Self-healing | Soft |
| **The gate, in the process that owns the instance** | One lock | One lock orders the acquire and the reaper | The lease belongs to the session that carries its bytes, so it ends with the socket | Hard, with escrow between hosts |

## Decision

The count lives in the gate. The deciding observation is that the bytes of a request already pass
through the host, so the host knows of every open request without any message. A count kept anywhere
else is a copy of that knowledge, and every failure of the other options is a way for the copy to
differ from the original.

The host process, the count and the instance also share one fate: the instances live in a PID
namespace that dies with the host process. No state needs to survive a crash, so a wake writes
nothing to disk.

## Cost

- A cap that spans hosts needs grants (escrow) and a takeover protocol. That complexity is paid only by
  services that outgrow one host, and at failover.
- A paused router holds its leases until the ping timeout, because the host cannot tell it from a slow one.

## Evidence

`TestRequestsAroundTheIdleDeadlineEachSucceedOnce` aims 100,000 requests at a 10 ms idle deadline. A
fixed gap of 10 ms would drift off the deadline on a slower machine, so each client adapts its gap:
50 µs longer after a warm response, 450 µs shorter after a wake. It settles where one request in ten
loses the race. `TestKilledRouterReleasesItsLeases` covers owner death with 5,000 streams.
