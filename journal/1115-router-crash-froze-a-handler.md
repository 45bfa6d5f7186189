# 1115: After a router's crash, a suspension froze a running handler

**Found by** the `lineage` tester, as a twin of [1103](1103-suspension-freezes-the-handler-of-an-aborted-upload.md). The router was killed 1 s into a handler of 6 s, whose second write was missing 25 s later.

**Cause.** A lost session did not count as an abandoned request.

**Fix.** It does now, but not for the hang detector. The script then passed.

**Test.** `TestRouterCrashPreventsSuspension`.

**Cost.** An instance whose last request was unanswered at the crash gets SIGTERM at its idle timeout.
