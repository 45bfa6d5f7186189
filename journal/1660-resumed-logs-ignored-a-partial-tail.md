# 1660: `cirrus logs -f` ignored a partial tail after a reconnection

**Found by** the `meters` tester. One host had one line, and a stopped host had 200. After `--tail 10` had begun, the controller restarted and the host returned.
The command printed all 200 lines instead of 10. If the single line was the latest, it printed none instead of 9.

**Cause.** The fix of [1524](1524-resumed-logs-exceeded-the-tail.md) covered only an empty first tail. Otherwise the command used the time of the tail's oldest line, which says nothing about an unreachable host.

**Fix.** The command applies the controller's rule to each host that missed the first tail: up to `--tail` lines that follow the tail's oldest line, and older ones only while the tail is not full. The tester's script now gets 10 and 9 lines.

**Test.** `TestResumedLogsCompleteAPartialTail`.

**Cost.** As in 1524, the boundary has a resolution of 1 s, and depends on the host's clock agreeing with the controller's.
