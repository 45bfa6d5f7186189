# 1272: A controller's restart ended waiting commands

**Found** among the open leads, and reproduced with SIGTERM and SIGKILL. `cirrus logs -f` and a waiting `cirrus node remove` failed with `unexpected EOF`.

**Cause.** Neither command repeated its call.

**Fix.** `node drain` and `node remove` repeat an interrupted call for up to 2 minutes. A first refusal still ends them at once. `--force` is not repeated, because the node may have returned.
`logs -f` requests the last 10,000 lines again, and skips for each host those that it has received. Across two restarts it printed 242 consecutive lines, each once.

**Tests.** `TestNodeCommandIsRepeatedOnlyAfterAnInterruption`, `TestFollowedLogsResumeWithoutLossOrRepetition`.

**Cost.** If no controller returns, these commands fail 2 minutes later. `logs -f` omits lines that have left the last 10,000 by then.
