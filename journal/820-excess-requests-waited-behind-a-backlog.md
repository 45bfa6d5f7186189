# 820: Requests above the cap waited up to the router's deadline

Found in a fault test at a load average of 400: eight requests to services with a cap of 8 and an instance concurrency of 1 got `unavailable` after 10 s, without a fault.
The logs of that run no longer covered those seconds, so the cause below is inferred for it.

## Cause

Since this round, a 429 needs every slot's request to have reached an instance, because a wake can fail. With fewer instances than slots that stays false for as long as instances are added.
The excess queued meanwhile, and a request that got a slot had already used most of its wake timeout. A lowered wake limit only lengthens that time.

## Fix

Requests that have waited for 1 s behind delivered requests of their own revision count as delivered in the proof. A revision that has delivered nothing still causes no 429.

| 3 hosts, restores of 2.8 s, 10 streams a second; one run each | Median wait for 429 | Longest |
| --- | --- | --- |
| Last release | 0.94 s | 2.0 s |
| Before | 3.8 s | 8.7 s |
| After | 0.01 s | 2.0 s |

## Test

`TestRefusalsArePromptWhileInstancesAreAddedSlowly`, `TestLastingBacklogCountsAsDelivered`.

## Cost

A request in such a backlog can still time out after it has caused a 429, as in the last release.
