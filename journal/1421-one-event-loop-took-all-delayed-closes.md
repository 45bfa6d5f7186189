# 1421: One event loop took all delayed closes

**Found by** the `downloads` tester. Beside 500 small requests a second, 34 and 52 of 200 complete downloads looked aborted to a Node app. After one ordinary 503, 54 and 73 did.

**Cause.** The loops shared a bound of 64, and each replaced only its own connections. Any 503 counted as a connection limit.

**Fix.** Each loop has its own bound. A 503 no longer ends the delay: that is how uvicorn refuses a connection, and it now gets the delay [only without a limit](1420-delayed-close-throttled-apps.md).

**Tests.** `TestLingeringIsIndependentOfOtherLoops`, `TestLingeringContinuesAfterA503`.

**Cost.** A busy app has up to 64 idle connections for each of the host's event loops.
