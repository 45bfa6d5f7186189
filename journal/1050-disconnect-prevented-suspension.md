# 1050: One client's disconnect prevented a suspension

**Found by** the `history` tester. A client of a Node app with `--suspend always` disconnected during a wake, or from a long poll.
At its idle timeout the instance got SIGTERM and lost its counter, and the status said that no instance had become idle.

**Cause.** To keep a hung instance from being resumed for ever, the host required a response and no timeout after it. Each resume
has a new endpoint without responses, and each disconnect after 100 ms counts as a timeout. Neither refusal was recorded.

**Partial fix.** The status gives the reason. A resumed instance to which the host has opened no connection is suspended again, unless a
start notice stops it ([898](898-resume-beside-a-failover.md)). That rule had relied on the missing response, and now has its own flag.

**Failed attempt.** The host suspended an instance after an abandoned request if the app had closed the connection, at most twice in a row.
That froze handlers that were still running, and was removed ([1080](1080-suspension-froze-an-abandoned-handler.md)).

**Open.** A healthy instance is stopped if its last request was delivered and abandoned. That includes both of the tester's cases: after a
disconnect at 5 ms, the app's log showed the wake's request in 2 of 2 runs. In one run with 0.5 ms it did not, and the instance kept its counter.
`TestInstanceSurvivesAnAbandonedLongPoll` shows the bug.

**Tests.** `TestSuspensionAfterAnUnansweredRequest`, `TestResumedInstanceWithoutADeliveredRequestIsSuspended`, `TestUnhealthyInstanceKeepsTheResumeFailureBackoff`.

**Cost.** One flag for each instance, and no change of format or protocol. Speed was not measured.
