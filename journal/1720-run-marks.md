# 1720: A resume needs a proof

**Problem.** Three known bugs let a home resume an instance after another host had served its service: an unanswered query allowed the resume ([1460](1460-replica-crash-overloaded-healthy-homes.md)), a host's exit lost its unacknowledged notices, and a host of another release was not asked. An app that keeps a counter in memory then overwrites newer data. With suspension as the normal wake, that reaches every app.

**Options.** A throwaway model with a home and one peer (three processes, three wakes, loss, duplication, reordering, lagging records) was searched exhaustively.

| Rule | Result |
| --- | --- |
| Notices and a query, resuming at its timeout | Stale resume in 5 steps |
| The same, without the resume at the timeout | Stale resume in 10 steps: a restarted peer answers that it ran nothing |
| No round trip: the home's own lease and ballot | Stale resume in 5 steps. A standing grant lets the standby serve without changing either. Waiting for the home's fence would make a failover take 8.5 s instead of 100 ms |
| A start count for each service, read before every start and compared at the resume | Safe in 1.77 million states |
| A run clock for each process, and a mark for each service | Chosen; checked by the [simulator](1721-suspension-state-machine.md), not by the model |

The counts need a baseline from before the boot. Reading it first makes each boot wait for other hosts. Reading it beside the boot misses a run that ends between the boot's start and the answer. Taking the last known count fails on every new home, which knows none. Reporting the time since the last run instead needs clocks that agree over a sleep of 24 hours.

A run clock avoids all four. Any message from a process gives a baseline for all its services at once, so a new home needs one probe for each host, and a boot sends nothing.

**Beyond the model.**

- The model had no home moves. A home with a stalled feed does not know the hosts of a later home, so answers carry the promised ballot. A script of the simulator fails without that check.
- Final marks count only once the record shows the process's end. The feed is ordered, so any home move before that exit has then arrived.
- An instance is saved only after its siblings on the host have exited. Earlier, their shutdowns ran after the save. Overlap on one host while awake stays allowed, as for any two containers: otherwise every burst would cost the suspended instance.
- The wait for answers grew from 200 ms to 1 s, because its timeout now costs a boot. A host that has missed three probes gets only one query, and nothing that depends on it is suspended.
- Probes replace the TCP connections that tested reachability. A kernel accepts those for a paused process, which could not answer at a wake.

**Mixed releases.** The earlier release ignores the new kinds and fields. An upgraded home therefore resumes nothing that has such a replica. Its answer to the old query was not used, since the second row above applies to it. An upgraded host still sends an old home its notices, shutdown reports and answers.

**Measured** on three hosts that shared four CPUs with 12 spinning processes, at a machine load of about 60: all 528 wakes of 24 Python services resumed, beside 87 deploys of another service (p50 25 ms, p99 65 ms).

**Cost.** This reverses 1460: after a replica's crash, the services that it shares boot once, and are not suspended until it restarts or is dead, about 38 s later. A shard split changes the ballot, and so stops the shard's suspended instances. The proof does not cover a shutdown on a host that had left the shard before the instance started, or a build on a host whose record has not reached the home; notices do, unless they are lost.
