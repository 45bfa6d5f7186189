# 1721: Suspension as a state machine

**Problem.** `suspension.Manager` was a distributed protocol of 84 methods, with timers in five files and goroutines that held its state. The simulator could not run it, and most of its bugs were orderings that testers found on real clusters.

**Design.** `core/suspension` has one enum for an instance's life cycle. Each input changes a service's row and calls `advance`, which derives all actions and the row's one timer from the fields. So a new cause of a stop is one condition, and no caller has to remember what follows it. The I/O shell runs each instance's actions in turn. Production code grew from about 2,100 to 2,800 lines, run marks included.

| Option | Why not |
| --- | --- |
| Inside `core.Core`, with the gate | It could read the escrow's ballot directly, but a change of a node record visits every suspended service, and would do so under the admission mutex. The caller passes the ballot instead |
| Suspension in the existing random schedules | Each seed would become another run. It has its own 1,000 seeds |

**The simulator** checks that no image runs twice, that no stale instance resumes, that each instance gets one SIGTERM, and that a healed cluster resumes again. Thirteen mutations fail it: eight in random schedules, within the first 71 seeds, and five in scripts. 30,000 seeds passed.

The first 40,000 seeds gave 75 violations with three causes:

- An admission deadline at the minimum duration overflowed the caller's timer, after which no timer fired. Only the simulator passes that value; the state now schedules nothing before the present.
- The checker counted a sibling's boot between the decision to resume and the resume as a missed run.
- The final check began while a slow build still ran.

So it found no flaw in the protocol.

**A wrong guess.** The first version made a start wait for any idle predecessor until that had reported having no connection. The wait was microseconds, but its announcement reached the request, and a test of wakes around the idle deadline failed. The start now asks the predecessor first, as before. It also waits for a last instance that could have been suspended, with or without a connection, since that may store what the boot loads.
