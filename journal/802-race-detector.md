# 802: CI ran no race detector

Found by a review of CI. `scripts/test` now runs the controller, router and transport packages, the forwarder, the instances, suspension and the egress relay again with `-race`.

The first run reported two races, both in test fixtures: `TestGracefulCloseWaitsForAPausedRouterAndRejectsItsLastRequest` changed a field that a loop had read, and `countNotices` read a slice without its mutex. It reported none in the product.

The end-to-end suites still build `cirrus` without cgo, so the detector does not see whole nodes.

## Longer searches

Each of the 15 fuzzers was given ten minutes with one worker, on a loaded machine. One found a bug: [entry 803](803-link-target-not-utf8.md). The worker of `FuzzIgnoreFileAgreesWithGit` was reported as hung after 448 s and 192 seeds, and its last input passes in 0.8 s. `FuzzFrames` ended with "context deadline exceeded" at its time limit, without a failing input.

The simulator passed 20,000 schedules from seed 5,000,000.
