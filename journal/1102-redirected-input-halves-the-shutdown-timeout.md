# 1102: Redirected standard input halves the shutdown timeout

**Found by** the `variants` tester, as a gap beside [1022](1022-pipeline-of-standard-error-halved-the-shutdown-timeout.md). A script with a TERM trap ran a server in the foreground, which flushed for 6 s of its 10 s. With input from a pipe, a here-document or, in a pipeline, `/dev/null`, 0 of 3 flushes finished each. The last release finished 2 of 2, so this is a regression.

**Cause, from the code.** `canBeForegroundCommand` requires the shell's own standard input. Otherwise the shell gets half of the timeout to forward SIGTERM, but defers its trap until the server has exited.

**Open.** No fix was built, for lack of time to test one.

**Test.** `TestForegroundServerWithRedirectedInputGetsTheWholeTimeout`, marked as an intermittent known bug because it depends on timing.
