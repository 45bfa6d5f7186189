# 1050: One client's disconnect prevented a suspension

**Found by** the `history` tester. A client of a Node app with `--suspend always` disconnected during a wake, or from a long poll.
At its idle timeout the instance got SIGTERM and lost its counter, and the status said that no instance had become idle.

**Cause.** To keep a hung instance from being resumed for ever, the host required a response and no timeout after it. Each resume
has a new endpoint without responses, and each disconnect after 100 ms counts as a timeout. Neither refusal was recorded.

**Fix.** An instance that has responded or was resumed is suspended after an unanswered request, at most twice in a row. The count
follows the process through its sleeps. It is still stopped at once if a request has failed or reached its deadline, if it ignores the
client's close, or if a start notice stops it ([898](898-resume-beside-a-failover.md)). That rule had relied on the missing response, and now has
its own flag. The status gives the reason for an unhealthy instance.

**Rejected.** Taking the app's close of the connection as proof of health. Node also closes it when the handler is stalled
([274](274-hung-instances.md)), and the health check's 20 timeouts in 60 s start again at each resume, so nothing would replace that instance.

**Open.** A healthy instance is stopped if three consecutive wakes end with an abandoned long poll. Resetting the count at any response would
fix most such cases, but would keep an app for ever whose page works and whose API waits for an exhausted pool.
`TestInstanceSurvivesAnAbandonedLongPollInEachWake` shows it.

**Tests.** `TestSuspensionAfterAnUnansweredRequest`, `TestOnlyAResponseResetsTheUnansweredCount`, `TestUnhealthyInstanceKeepsTheResumeFailureBackoff`.

**Cost.** An instance with a stalled asynchronous handler is replaced after three wakes instead of one.
