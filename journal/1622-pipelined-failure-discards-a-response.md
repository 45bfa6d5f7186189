# 1622: A failed pipelined request discards the previous response

The `records` tester suspected it. On a real cluster, a client pipelined two requests and began to read after 1 s. The app closed the second response after its head.
The first response, of 500,000 bytes, ended in a reset. It was complete with 1,000 bytes, or if the second request succeeded.

**Cause.** `OnAborted` in `http1server` reset the connection at once, and the kernel discarded its send queue. The client saw an error, not a response that looked complete.

**Fix.** Each request records the offset in the TCP stream at which the previous response ends. If the client has not acknowledged that offset, `abort` releases the lease and passes the connection to `linger.Closer`,
which resets it once the output is acknowledged. It sends no FIN, so a close-delimited response does not look complete. The wait has the limits of a graceful close, and keeps the project's connection charge.
A client that does not pipeline acknowledges the offset with its next request, so its reset is not delayed. The timeout of a half-closed client uses the same path.

On a real cluster, the client received 500,000 bytes and then an error, with and without TLS, against about 112,000 bytes before.

**Tests.** `TestCompleteResponseSurvivesAFailedPipelinedRequest` fails without the fix. `TestDelayedResetEndsWhenTheClientCloses`, `TestDelayedResetDelaysADrainOnlyForTheIdleTimeout` and `TestResetIsNotDelayedWithoutPipelining` check its limits.

**Cost.** Two 8-byte fields for each connection. The delayed reset follows the acknowledgement by up to 1 s, and can delay a drain by the idle timeout.
A router near its connection limit still resets at once, as it ends any other wait for an acknowledgement.
