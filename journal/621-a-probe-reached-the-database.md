# 621: A deploy's probe reached the real database

**Found by** the `suspension` tester. An app that answers `/` with 503 when Redis is unreachable wrote to Redis at every deploy.

**Cause.** The recording trial has no egress, so it got 503. The build took that for an app that is still loading, booted it again and polled `/` with the real network.
That trial also lost its egress only after its restore had begun, so an overdue timer could get out.

**Fix.** The trial has no egress from its start. Its 503 is confirmed on an isolated copy, whose connections hang instead of failing, and counts only if the
request caused no outbound traffic. If the boot's own traffic hides that, only the unrouted `/.cirrus-probe` may be polled.

**Test.** `TestBuildStopsConnectedInstancesGracefullyAndSendsThemNoProbe`, whose app answers 503 without its database.

**Cost.** One more restore in the deploy of such an app, and one boot less.
