# The simulator, and how we know that it can fail

## Problem

The escrow and membership protocols fail only in rare interleavings of three or four faults. Real-process
tests reach a few interleavings a minute. A simulator reaches many, but a passing one proves little until
it has been shown to catch bugs.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What runs | Production state machines in models of their I/O | Whole nodes on a fake network | About 4,300 events and under 10 ms of CPU per schedule; goroutine scheduling is not reproducible |
| What the cap check measures | Open requests in the apps, **and** the sum of max(grant, open) | Open requests alone | An excess grant is caught without a burst that happens to use it |
| Fault timing | Groups within 10 ms, 300 ms or 10 s | Uniform | Uniform faults in 60 s almost never overlap one message |
| Fault durations | Up to 1, 8, 20 or 60 s | One range | They must fall on each side of the admission lease and the survival timeout |
| Added bugs | Source substitution with `go test -overlay` | Switches, build tags or a faulty wrapper | The bug is in the real code, and nothing of it ships |

## What it found

| Finding | How | Fix |
| --- | --- | --- |
| A delayed first registration of an exited process took the name from its running successor, which kept admitting | Seed 152; 66 of the first 40,000 schedules. Membership's own random test found it at the same time | Two-step registration (journal 061) |
| A holder that had been removed, and whose feed was stalled, answered 404 for a service deployed later | Seed 111,647; 1 of 150,000 | Only the home reports that something does not exist. A home cannot be removed before it steps down or loses its lease |
| A heartbeat that had waited in a paused controller was taken as proof that a paused host had closed the sessions of a restarted router, which freed a slot still in use | Seed 1,106,898, **after** a million clean schedules | The shortcut is removed: an arrival time says nothing about the send time. A restarted router now reports after 46 s, not 11 s. A nonce echoed by the host would win that back, at the cost of a protocol field |
| A request aborted just after its host was paused vanished from the router's count while the app still ran it | Writing the router's model and comparing it with the real one | The router counts a reset request until the host confirms the reset |
| Requests that waited for a new holder's download filled the cap | A real run, then a script | Journal 052 |

One finding was a flaw in the check. Seed 173,544 refused a request after healing, because a host was still in
a 5 s restore back-off. The wait for an idle cluster had only required that no timer *fired* for 1.5 s. It
now also requires that none is *pending*, which is what it claimed to check.

Another was a flaw in a model. In seed 1,017,938 a router that had never registered forwarded a request, so
the count for a fenced host omitted it. The real router loads no table before its first registration, and
the model now does the same. The run shows that this rule is needed for the cap.

The seeds are those of the commits at the time.

## Sensitivity

The first seed at which random schedules caught each added bug, at the commit of the experiment:

| Added bug | First seed |
| --- | --- |
| One admission above the grant; a leaked lease; a reaper that ignores leases; a restore per waiter; a stale report accepted | 1 |
| Admission lease ignored; takeover without collecting | 3 |
| Grant in flight not charged | 5 |
| Record acknowledged before it is applied | 20 |
| Holder with open requests removed; lower cap leaves grants valid | 32; 33 |
| Fenced host charged nothing; duplicate grant applied | 58; 68 |
| Delivered requests rejected, and so replayed | 142 |
| Grant of an old ballot accepted | 292 |
| No margin for clock drift | 1,039 |
| Old grant applied after rejoining a shard | 3,617 |
| Slots granted during a holder's removal | 5,121 |
| Grant to a previous incarnation accepted | 5,443 |
| Slots accepted before the shard record is loaded | None in 20,000 |

So the 1,000 seeds of CI would miss the last five. Each has a script, as do the 404 above, the reuse of a
fenced holder's slots and the refusal after one recall. The mutation test (23 bugs) requires that script to fail.

Three scripts passed with their bug present when first written. One replayed old grants after a newer
grant had already raised the sequence number. One used a placement mode that removed the fenced host before
the hazard, and a mutation of a redundant condition. One had a mutation too weak to refuse anything (journal
050). Without the mutations they would have stayed in the suite as tests that check nothing.

## One million schedules

Seeds 1 to 1,000,000 at commit `7c76cfa`, in two halves on 10 niced workers of a shared machine: **no
violation**, 18.5 minutes, 99 CPU-minutes.

| Events | Simulated time | Requests | Faults | Fences | Home moves | Deploys | Holder updates | Escrow messages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4.29 billion | 567 days | 155.3 million | 6.99 million | 692,054 | 2.18 million | 3.63 million | 1.51 million | 392 million |

Half of the requests succeeded. The workload exceeds the caps on purpose, and refusals are checked in the
fault-free fifth of the schedules and after every recovery.

The next 150,000 seeds, run after shedding was added, found the model flaw and the heartbeat bug above. Both
had been present throughout the clean million. With the fixes, seeds 1,000,001 to 1,400,000 pass at `4a040a9`.
