# 1642: A removal trusted a successor that was still booting the app

**Found by** the `meters` tester. 5 s after the deploy of an app that hung on the successor's kernel, `cirrus node remove` removed the only host that could start it.

**Cause.** A host reported only failed boots, so a pending one counted as a success. [1600](1600-drain-trusted-a-replica-that-missed-deploys.md) fixed that case. Reading it showed a second one: if a deploy arrived during the prefetch of the previous revision, the success of that prefetch took the service off the report.

**Fix.** The prefetch queue counts each service's attempts, and the report covers the service until all have ended.

**Test.** `TestQueuedDeployIsListedAsUncopiedAfterAnEarlierAttemptSucceeds`.

**Cost.** One map entry for each queued service.
