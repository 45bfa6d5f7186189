# 1561: Coverage that replaced tests had lost

**Found by** a review of the tests that changed after `2161006`.

## Logs, leases and usage

After [1152](1152-one-request-woke-two-replicas.md) and [1312](1312-slow-restore-doubled-a-wake-count.md), `TestLogsLeasesAndUsageNeverWakeAService` ran only a booted app on one host. It now also runs a clone on three hosts, as before, and a clone and a suspended instance on one.

Each case requires no restore before its request and exactly one at the end. Only if the wake was diverted, or slow enough for a second start, does it instead require the count at which the service fell asleep. All 60 cases of 15 runs passed on two cores with two busy loops, and none took that branch.

## Two limits that fixes changed

| Test at `2161006` | Why its limit is gone | Added |
| --- | --- | --- |
| An unread response is reset after the idle timeout, by default 10 min | That cut slow readers, so the reset has its own timeout of 24 h ([523](523-slow-http2-reader-canceled.md)) | The replacement gave both timeouts one value. `TestResetOfAnUnreadResponseDoesNotWaitForTheIdleTimeout` separates them |
| 429 within 1.1 s beside a restore of 5 s | With no request in an instance, that 429 was wrong ([555](555-refusal-beside-failing-wake.md)). The replacement allows 5.05 s | `TestRefusalDoesNotWaitForASlowRestoreBesideARunningInstance` has the 1.1 s where it still holds ([820](820-excess-requests-waited-behind-a-backlog.md)) |

## Tests with tight timing

None failed on two cores with busy loops.

| Tests | Passed | Change |
| --- | --- | --- |
| The three of `quiesce_test.go` | 60 of 60 runs with 8 loops, 30 of 30 with 32 | `TestQuiesceWaitsForARouterThatPausesAfterItsFirstPong` repeated without a bound until it had paused the router within 50 ms. A pong now triggers the pause. It passed 50 of 50 runs with 16 loops, and failed 20 of 20 without the second ping |
| `TestDamagedSnapshotIsFetchedOrRebuilt` | 6 of 6 with 6 loops, 3 of 3 with 32 | None. Its limit is the product's wake timeout of 10 s, which no setting raises, and a retry would weaken it ([1310](1310-rebuild-test-retried.md)) |

**Cost.** Three more clusters in `test/hosts`.
