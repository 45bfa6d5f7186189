# 1623: A slow upload misses its refusal (open)

The `records` tester suspected it. On a real cluster, Python's `http.client` uploaded to an unknown service. An upload of 20 s got its 404, and one of 42 s got `BrokenPipeError` after 30.2 s. A Node app's own 413 arrived in both cases.

**Cause.** After a refusal, the router discards input for at most `maxLingerDuration`, 30 s. A client that writes before it reads then fails in its write.

**No fix was attempted.** Any bound has this effect. Without one, a refused client could keep a connection and its bandwidth outside every cap and deadline.

**Test.** `TestRefusalReachesAClientThatFinishesASlowUploadFirst` is expected to fail.

**Cost.** None.
