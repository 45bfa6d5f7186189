# 534: Suspected router bugs that needed no fix or got none

| Suspicion | Check | Outcome |
| --- | --- | --- |
| A gRPC call was delivered twice when a router was killed | 20 grpc-go callers, with two router kills for each of two configurations | Not the platform's replay. Without a retry policy, 40 of 5,332 calls failed and none ran twice. With one, 40 ran twice, each with a new request ID and `grpc-previous-rpc-attempts: 1` |
| Leases stayed open for minutes after fuzzing clients had left | 2,400 truncated, corrupted, pipelined and half-closed HTTP/1 uploads to an HTTP/1 and an h2c app | Not reproduced. 35 leases remained after 30 s and none after 66 s, which fits the timeout of a stalled upload |
| A connection does not always stay on its revision | Read only | Kept. It moves if its revision no longer exists, if it is a pooling proxy's, or if a GOAWAY would cut its streams. One page from one revision during a split needs affinity, which is a feature |
| The platform ends stalled uploads and paused responses after a half-close | Read only | Kept. TCP cannot show in either case whether the client has gone, so without a timeout a departed client would hold its slot until the deadline |
| A drain fails a slowly consumed grpc-js stream (entry 522) | The `stacks` tester lost 26 of 1,000 messages | Open. The router cannot see what the client has consumed. A delay before the GOAWAY would be a guess, and would keep the client's new calls on the draining router |
