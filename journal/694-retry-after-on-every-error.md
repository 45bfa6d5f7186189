# 694: Two platform errors lacked Retry-After

Found by the review of the promises: the first guarantee gives every platform error a `Retry-After`, but `service_not_found` and `invalid_request` had none.

**Cause.** A flag in each error's description said whether a retry could help. That was a guess: a 404 ends when the service is deployed, and a 408 on a faster link.

**Failed attempt.** The pages were first made to agree by limiting the guarantee to errors that a retry can help. An independent reviewer reported that as a weaker promise.

**Fix.** The flag is gone, every error has the field, and the guarantee has its released wording. The gRPC status of each error is unchanged.

**Test.** `TestEveryRefusalHasRetryAfter`.

**Cost.** A client that retries on the field alone, whatever the status, repeats a malformed request.
