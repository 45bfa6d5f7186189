# 1422: A resumed `cirrus logs -f` skipped new lines

**Found by** the `downloads` tester. After a controller and a host had crashed and returned in that order, the command printed none of the 20 lines that were written between the crashes.

**Cause.** [1334](1334-followed-logs-replayed-old-lines.md) gave a returning host only the unused part of the tail, which another host's 10,000 older lines had filled.

**Fix.** That host also sends the lines that are newer than the tail's first, up to the tail's length.

**Test.** `TestReturningHostSendsEntriesThatBelongToTheTail`.

**Cost.** `--tail N` can print up to N further earlier lines for each host that missed the first query.
