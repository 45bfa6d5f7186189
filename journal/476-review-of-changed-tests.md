# 476: A review of changed tests

A model that had written none of these changes compared each with the promises.

| Change | Verdict |
| --- | --- |
| A connection may leave a pruned revision | Documented since the release. But the checker accepted any later revision, even a superseded one. It now requires the acknowledged one |
| `TestRevisionChoice` accepted either of two fields | Looser. It now checks each |
| `LacksControllers` means a lost majority; the lock rule | Stricter: it accepts a subset of the earlier cases |
| The overload scenarios use different CPUs | Same load, CPU count and limits |
| A burst needs 64 completions, not the first | The backlog returns its oldest requests by design. The assertions on pings and other services are unchanged |
| The silence test's timeout is 4 s | Only its scale: the test waits twice that, as before |
| Three images for a suspended instance | Follows from [442](442-intermediate-bases.md). The bound on bytes is unchanged |
| A successor need not wait for `cirrus-egress` | That process is no instance, and must still end |
| 429 waits for a delivery, in the gate's tests and the simulator | Follows from promise 4. The simulator's checker is unchanged, and the removed test of diversion has a replacement there |
| `is_overload` explains `no_capacity` | The exception that the design states. No scenario of the suite declares it |
