# 1045: A client's outage of one minute cut its stream after it was reachable again

The `sockets` tester dropped a client's packets for 60 s. The router reset its streams after 98 s.

The monitor of [1042](1042-heartbeats-kept-the-slot-of-a-lost-client.md) counted retries from the start of the outage. They back off, so none had been sent in the last 42 s.

Now a connection fails only if a retry after the timeout stays unanswered for one check. By the backoff's arithmetic, detection takes 2 to 4 min instead of 100 s.

Test: `TestAcknowledgementTimeoutNeedsAnUnansweredRetryAfterIt`.
The delay beyond the documented 90 s is an open bug: `TestLostClientWithPendingOutputIsDetectedInTime`.

Cost: a client that has really gone keeps its slot and its instance for those 2 to 4 min, or about 5 min if its window was closed. Meanwhile a service at its cap answers 429.
