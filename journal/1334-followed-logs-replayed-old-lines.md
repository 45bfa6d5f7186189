# 1334: `cirrus logs -f` replayed the old lines of a host that returned

**Found by** the `procedures` tester, with `--tail 0` during a host's restart. No warning named the host either.

**Cause.** A host that missed the first query later sent up to 10,000 lines, whatever the tail. With `--tail 0`, the command discarded the first response with its unreachable hosts, and no later response had any.

**Fix.** Such a host's earlier lines fill only the unused part of the tail. The API reads a tail of 0 as its default, so for that value the command skips them by the response's `Date`. A response names a host whenever its stream ends, once until it answers again.

**Test.** `TestFollowedLogsKeepTheTailAndNameAStoppedHost`.

**Cost.** For a host that missed the first query, the boundary between earlier and new lines is only as exact as its clock's agreement with the controller's, and has a resolution of 1 s with `--tail 0`. A failed stream is reopened after 0.5 to 1 s, instead of within 0.5 s.
