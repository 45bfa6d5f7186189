# 453: The timer task in each Java wake

A warmed-up Java clone took 11 to 16 ms for ten seconds after its deploy, and 18 to 24 ms from then on. A profile put the difference in `idle-timeout-task` and the C1 compiler:
the JDK server's task links a lambda at its first run, which is due after 10 s. Every clone repeated that while its request was held.
`java.util.Timer` uses the wall clock, so no simulated sleep ran the task. That is why [376](376-where-a-java-wake-goes.md) missed it, and why a first wake missed 860 pages.

| Option | Overhead, ms | Result |
| --- | --- | --- |
| Count the hold's CPU time, so that the clone is suspended | 28 → 25, four wakes each | Not built: a small gain for a checkpoint in each cycle |
| Wait 10 s before the snapshot | | Not built |
| **The agent runs that task of its private server, also with `--warmup`** | 24 → 16, ten wakes each | Chosen. It opens `sun.net.httpserver` to the class path |
| Also `System.gc()` in the agent (017d59f) | 21 → 13-15, in another run | No further gain. I had blamed a collection for the misses of the next requests, and they stayed |
| `-XX:ArchiveRelocationMode=0` | Clone 11.8 → 10.9, resume 20.0 → 17.6 | Rejected again: it removes the archive's address randomization |

The trial that records overdue timers now moves the wall clock, which cut the first wake's misses to under 10 without the agent. That helps any app. The agent helps only the JDK's
server: another framework's first timer task is still repeated by each clone.
