# The cap escrow, and where it departs from the starting design

## Problem

The cap must hold across hosts under crashes, pauses and partitions. Without faults nothing below it
may be refused. A warm request may not cost a message. The starting design chose escrow, and had been
reviewed on paper. Writing it down as a state machine showed six places where a different mechanism is
simpler or safer. The alternatives below were compared by reasoning, except where a mutation is named;
only the chosen ones were built.

## 1. Holders per shard, not per service

| Option | Takeover needs | Other cost |
| --- | --- | --- |
| A list in each service record (starting design) | A read of all the shard's services at a revision no older than the epoch | A second list for former replicas, a per-service feed scope, and a "load this service" action |
| **One list in the shard record** | Nothing: the list is in the record that carries the epoch | A spill host loads the whole shard (about 10 rows at target size), and deploys of that shard wait for it |

Former replicas and spill hosts become one concept with one store operation. That operation is a
compare-and-swap on the shard record's version **and** the caller's incarnation. A condition on the epoch
alone is not enough: a delayed removal from the same epoch could commit after a new grant. For the same
reason a holder gets no slots from the moment its removal is requested until a newer shard record is seen.

## 2. The standing grant is explicit

The first plan gave floor(cap/4) implicitly, for a whole shard. The standby would then derive its share from
its own copy of the record. Take caps 4 → 100 → 4, where the home's feed merges the two changes: the
standby admits 25 and the home believes that it has 1. Repairing that needs a store revision in the grant
and a conversion to explicit charges on each cap change. An ordinary grant per service, batched into one
message per shard, needs no rule of its own. It costs one account in each dormant row on the home; the
whole row measures 669 bytes.

## 3. Ballot = (epoch, home's incarnation)

A home that restarts within its lease has lost its ledger but keeps its epoch. With the incarnation in the
ballot it takes over from itself by the normal path, and the controller does nothing.

## 4. Every holder is a full admission point

| A holder that has used up its grant | Consequence |
| --- | --- |
| Rejects, with the home as a hint | A home without memory redirects back, and the request bounces |
| **Queues the request and asks the home** | One round trip; `concurrency_limit` is final wherever it comes from |

## 5. One unacknowledged grant per account

The home may lower a charge only on a report that echoes its last grant. If it issued grants faster than
one per round trip, no report would ever qualify. With one in flight, changes merge into the next grant,
and slots promised meanwhile are charged at once. Reports need no acknowledgement: the home repeats the
last grant while an account is unsettled, and the holder answers every copy. RECALL, RETURN and the
"saturated" mode became one field, the reserve: the number of slots that a holder may keep unused.

## 6. A refusal needs proof

The first plan refused after one recall. But reports describe different instants, so a client that finishes on
one host and continues on another is counted twice. The mutation "home refuses after one recall" restores
that rule, and `TestClientsThatMoveBetweenHostsAtTheCapAreNotRefused` then refuses one of exactly cap clients.

| Option | Cost |
| --- | --- |
| Freeze admission everywhere, then count | No throughput during each round, exactly when the service is saturated |
| **Each host reports its lowest demand since the previous round** | Two rounds before a refusal; one integer per active service |

The start of a round lies in every host's interval, so the sum is a lower bound at one instant. When all
slots are on the home, which is the common case after the first recall, the refusal is immediate. A spread
service at twice its capacity completed 9,861 of a possible 10,000 requests (simulated).

Wrong guess: I expected two rounds *without* the minimum to fail too. Neither 20,000 random schedules nor
the script made that variant refuse wrongly. The likely reason is that free slots reach waiting holders in
roughly arrival order. I kept the minimum because it makes the property provable.

## Slots during a takeover

While an old home is unknown, the new one may use the grants that hosts held when they promised its
ballot: no earlier home will ever hear of their return. Only grants of the current cap version count. A
service created after the fence has its whole cap, or a new service would be unavailable for up to 45 s.

I first excluded the inventory of every fenced host. A mutation that removed the condition survived, and
the reason was that it is redundant: an earlier home reuses such slots only after a host record that the
ordered feed also shows to the new home. The condition is gone.

## Known weakness

With a queue timeout, a saturated holder gives freed slots to its own queue first. A request queued on
another host can time out while later ones succeed. The cap and the refusal rule hold, but the order is
fair only within a host.
