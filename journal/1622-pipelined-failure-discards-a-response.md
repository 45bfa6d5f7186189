# 1622: A failed pipelined request discards the previous response (open)

The `records` tester suspected it. On a real cluster, a client pipelined two requests and began to read after 1 s. The app closed the second response after its head.
The first response, of 500,000 bytes, ended in a reset. It was complete with 1,000 bytes, or if the second request succeeded.

**Cause.** `OnAborted` in `http1server` resets the connection at once, and the kernel discards its send queue. The client sees an error, not a response that looks complete.

**No fix was attempted.** The reset would have to wait for the acknowledgement of the earlier output, which needs a further closing state with its own limits and drain behavior.

**Test.** `TestCompleteResponseSurvivesAFailedPipelinedRequest` is expected to fail.

**Cost.** None.
