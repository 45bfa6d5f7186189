# 743: A revoked token completed a request that it had opened earlier

**Found by** the `deploys` tester. A client sent the head of `CreateToken`, waited for its own revocation, sent the body, and got a new admin token.

**Cause.** The admin and join calls checked the token only before the body. Archive uploads and backups did not check it while they streamed, and `FollowLogs` trusted the mirror of a controller that might be cut off.

**Fix.** An interceptor checks the token after each request message, following a linearizable read. So does `FollowLogs` before each batch. Archive uploads and backups check the mirror for each blob or chunk.

**Test.** `TestRevocationFailsRequestWithDelayedBody`.

**Cost.** A second linearizable read for each call, except with `admin-token`. `cirrus logs -f` with any other token gets `unavailable` at its next line while the controllers have no majority.
