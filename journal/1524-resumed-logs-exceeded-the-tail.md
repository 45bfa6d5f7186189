# 1524: `cirrus logs -f` exceeded its tail after a reconnection

**Found by** reading the fix of [1334](1334-followed-logs-replayed-old-lines.md). The only host was stopped when `--tail 10` began, and the controller then restarted. The command printed all 21 earlier lines. Without the restart, it kept the tail.

**Cause.** A resumed stream requests 10,000 lines, and the command skips those before the oldest line of its first tail. An empty tail has no such line.

**Fix.** If the first tail is empty, the command limits the earlier lines of its unreachable hosts to `--tail`. The response's `Date` is the boundary.

**Test.** `TestResumedLogsKeepATailThatNoHostAnswered`.

**Cost.** The boundary has a resolution of 1 s, and depends on the host's clock agreeing with the controller's.
