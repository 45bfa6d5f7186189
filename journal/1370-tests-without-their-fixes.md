# 1370: Running the early tests without their fixes

For the first fixes after 2161006, nobody had recorded that their tests fail without them.

**Reverts.** A script reverted the product files of each such commit, and ran the 200 tests that those commits added.

| Result | Tests | Notes |
| --- | --- | --- |
| Failed | 100 | 9 stopped before the assertion of at least one of their bugs |
| Passed | 17 | 5 expected failures, 3 controls, 1 race, and 8 others, of which at least 4 have their fix in another commit |
| Did not compile | 83 | A test in their package uses an API of the fix |

**Mutations.** For 61 known bugs without a clear failure, a small edit disabled the fix on the current code, through `go test -overlay`. A test of the bug failed for 60, and passed without the edit. The exception was [552](552-host-stop-loses-request.md). Some fixes had a test of their mechanism, but none of its call or of another step:

| Entry | Untested code | Test that now fails without it |
| --- | --- | --- |
| 507 | The call of the signing limit | `TestSuppliedKeyNeedsASigningSlot` |
| 507 | Both calls of `keypair.Parse` | `TestStoredKeyOutsideTheLimitsIsRefused`, `TestParseKeyPairRefusesAKeyOutsideTheLimits` |
| 551 | The host's call of `Quiesce` | `TestStoppingHostWaitsForAPausedRouter` |
| 552 | The second ping | `TestQuiesceWaitsForARouterThatPausesAfterItsFirstPong` |
| 705 | The cluster ID in a host's renewal | `TestWitnessRenewsOnlyTheLeasesOfItsOwnCluster` |
| 705 | The wait for one admission lease | `TestChangesWaitWhileAStoppedRouterCouldFindAHostWithALease` |
| 721 | The slot in `GetBlob` | `TestStalledBucketBlocksNoDownloadFromDisk`, with a new assertion |
| 1190 | The call in `completeBoot` | `TestLookupThrottleIsDisabledOnlyDuringABoot` |

**Not checked.** Most fixes got one mutation, so other steps may lack a test. Entries 628 and 633 replaced a mechanism, which no small edit restores; the test of 633 would fail only by its timeout. Entries 718 and 777 got no mutation. The test of 710 fails on a missing status message, and does not count open requests.
