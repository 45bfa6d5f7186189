# Refusals beside unused slots

## Problem

Two fault runs refused two simultaneous requests with 63 of 64 slots in use. A third refused ten requests of a cap-1 service with none open, after a power loss.
The simulator missed all three, because it accepts a refusal whenever demand exceeds the cap.

## Causes

The proof of saturation counts waiters, so 63 open requests and two waiters are a proof. The only guard was that a host below its share refuses nothing.
It assumed that every unused slot is in the share of a host with waiters. Three simulated scripts break that:

| The unused slots are | Admitted before | Now |
| --- | --- | --- |
| On a host that has instances: `LimitInstances` lowered a demand without bound once the total exceeded the cap by one | 8 of 20 | 20 |
| On a holder that is silent for 1.5 s, and so has not failed | 6 of 8 | 8 |
| On such a former home, during a takeover | 3 of 8 | 8 |

The first row matches the two histories with 63 open. The history of the power loss was not kept, so its cause is unconfirmed. The other rows can explain it, and so can a fourth defect, found by reading:
a home with a slow disk diverted the request that held the only slot. The next request took the slot, caused the refusal of the first, and was diverted in turn.

## Decision

- A round refuses only if every slot is in use, is granted to a reported waiter, or is charged to a failed host. This replaces the comparison of shares, so no division of slots can cause a false refusal.
  At 120% of a cap of 500 (simulated, one seed), p99 went from 135.4 to 136.2 ms, and messages from 3,630 to 3,786 per second.
- `LimitInstances` lowers demand only by its excess over the cap. That alone fixes the first row. With only the rule above, those waiters would get neither a slot nor a refusal.
- A request whose slot has caused a refusal is not diverted.

The cost: while a holder with slots is silent and has not failed, a refusal waits for it, up to 3 s.
If it keeps reporting but answers no probe in time, waiters that get no slot end with `unavailable` after 8 s.

## Wrong guess

Shares rotate each round and a slot needs two rounds to move, so later requests might keep a slot in transit while earlier ones are refused. Three scripts of 500 iterations did not show that.

## Open

A request that holds a slot can be returned for lack of CPU and then be refused. The promise checker does not count it as open. No run has shown a violation from that.

After the change, one of three runs of `TestCapOneAcrossRolloutsAndFailover/pause` still had 91 refusals with nothing open, from 6 s after the paused home had registered again.
The load average was about 500, and the controllers had repeatedly lost their majority without an injected fault. Its history was not kept, and the cause is unknown.
