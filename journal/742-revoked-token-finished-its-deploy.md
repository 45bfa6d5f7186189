# 742: A revoked token's deploy was committed

**Found by** the `deploys` tester. A deploy that was booting during the revocation of its token planned again, booted with the rotated secret, and took all traffic.

**Cause.** The token was checked only when the call began.

**Fix.** Each commit of an API call is conditional on the token's record and checks its expiry (`store.WithCommitGuard`). A deploy also checks the token, after a linearizable read, before each request for a build.
The call is not canceled at the revocation: that would report a committed change as failed, and a token could not revoke itself. A boot that has begun runs to its end, with the secrets from before the revocation.

**Test.** `TestRevocationFailsDeployInProgress`; `TestTokenRevokesItself` covers the acknowledgement.

**Cost.** One comparison for each commit, and one linearizable read for each build. `admin-token` pays neither.
