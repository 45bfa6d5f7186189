# 822: Two tests failed once each under load

Seen by a fixer at a load average above 300. Both causes come from reading; neither failure recurred.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestSlowPeerReceivesWhatTheAppWroteBeforeItsExit`: a busy cgroup in `Driver.Close` | A second `Pool.Close` returned while the first still destroyed slots | It waits for the first |
| `TestPageDamagedUnderARunningInstanceEndsItAndIsRepaired`: 200 instead of 502 | The test damages only the home's copy, and a router uses another replica while the home is silent | It repeats a request that another host has answered. A 200 from the home still fails it |

**Cost.** A second `Pool.Close` blocks until the first has destroyed its slots. That time was not measured.
