# 1420: The delayed close throttled apps with a connection limit

**Found by** the `downloads` tester, as a regression of [1122](1122-complete-response-looked-like-a-disconnect.md). `gunicorn -k gevent --worker-connections 10` served 40 sequential requests a second instead of 358, and a blocking `http.server` below Node 4 instead of 282.

**Cause.** Each delayed close occupied a worker for 250 ms. An epoll set does not show that a server accepts beside idle connections, and a Node parent's stdio socket counted as a Node server.

**Fix.** The host delays its close only if every process with a socket runs Node or uvicorn's command. uvicorn must have no limit in its flags or environment. For Node, neither a command line nor a deployed script may contain `maxConnections`. A script that cannot be scanned counts as a limit.

**Rejected without a trial.** Closing the delayed connections once a new one waits would still delay that request, and would not prevent a refusal. Deleting the delay would be worse than the previous release for Node: with a `keepAliveTimeout` of 65 s, the `libraries` tester counted 45 of 100 aborted downloads without it, and 2 in that release.

**Test.** `TestOnlyKnownServersWithoutALimitHaveAnEventLoop`.

**Cost.** Other CPython servers get an immediate close, as in the previous release. That includes `uvicorn.run`, `uvicorn --workers` and uvicorn below gunicorn. A Node app loses the delay if a dependency merely mentions `maxConnections`. Each build of a Node app reads its scripts once; that time was not measured.

**Still open.** A Node app that limits connections without that word: `TestLingeringStaysWithinTheAppsConnectionLimit`.
