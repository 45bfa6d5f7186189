# Rounds and shares in place of reserves and recalls

All figures are simulated (`test/sim`, production router policy, one-core hosts) unless a process test is named.

## Problem

Half of a spread's spare slots stayed at the home, and a shortage started a recall that took every reserve. From half of the cap, each request cost the home 2 to 3 messages.
With cap 8 and a killed home, a request waited 7.5 s for its refusal.

## Decision

A grant is one absolute number. `Reserve`, offers and both recall states are gone. The home recomputes all shares between rounds, and within a round passes freed slots only to hosts that have none.
The probes of the proof of saturation ride on the same rounds. Charges, ballots and inventories are unchanged.

5,000 requests/s, cap 500, 7 hosts; messages per second, and p99 in ms (the app takes as many ms as the percentage):

| Use of the cap | 1 ms per host while a request waits (chosen) | 2 ms | Always 100 ms |
| --- | --- | --- | --- |
| 50% | 126; 54 | 126; 54 | 147; 54 (8 hosts) |
| 90% | 240; 95 | 184; 95 | 203; 97 |
| 120% | 4,105; 138 | 2,063; 149 | 343; 276 |

2 ms is the better trade at this size, but a round of 256 hosts would then exceed the 500 ms silence timeout.
Above the cap the home's message rate is bounded by time, and still high.

## Departures from the model

**An unspread service keeps the standing grants of a quarter and an eighth.** The model gives each replica a third. The promise checker bounds what a failed standby may withhold
from a working home by a quarter, and with thirds the second request of a cap-2 service would wait for a round trip. The standing grant is now an upper bound on a replica's spare slots, in the same division.

**500 ms without the home is not enough to refuse.** The first version did what the model does. At a load average of 350, `TestHostsDrainInTurn` had 63 unexplained 503s and `TestHomeGoesSilent` 6,
after 1 to 3 s: homes were alive and short of CPU. A longer timeout would miss the 1 s target. A kernel accepts a TCP connection for a stalled process, and not for a crashed one or after a power loss,
so a holder with waiters dials its silent home. Unreachable means 500 ms, and reachable 3 s. Both tests then passed (one run, load average 30 to 60).
Cap 8 and 16 slow requests on real processes, one run each: 3 started and 13 were refused after 505 ms with a killed home, and after 606 ms with a power loss.

Only that refusal is final. When the home reports that it cannot collect a failed predecessor, the router tries the other replicas, which answer at once because the 500 ms count from the request's arrival.

## Mistakes

- **Two waiters for one unused slot were both refused.** They prove saturation in two rounds, and moving a slot also takes two. The promise checker found it on real processes; 30,000 random schedules had not,
  because the simulator only requires demand above the cap. A host below its share now refuses nothing while slots are unused. The shares must be those of the latest reports: with the round's own, the script still failed in 1 of 478 iterations.
- **A holder whose feed lags ignored grants,** as before. With absolute grants it then also ignored their lowering, and 3 of 8 slots were stuck. Retaining the early grant until the record arrived left 2 stuck.
  It now applies the grant without raising its slots, and reports `LacksRecord`.
- **A delayed inventory recreated a deleted account** with a slot that the holder no longer had, and the home never granted it again (2 of 30,000 schedules). A report counts as current only after a grant.
- **Standing grants were fractions of the budget,** which is small during a takeover. The last replica fell from 125 to 93 slots just when it mattered. They are fractions of the cap.
- The mutation "duplicate grant is applied again" became harmless, since absolute grants are idempotent. It is now "superseded grant is applied again".
