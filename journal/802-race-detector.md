# 802: CI ran no race detector

Found by a review of CI. `scripts/test` now runs the controller, router and transport packages, the forwarder, the instances, suspension and the egress relay again with `-race`.

The first run reported two races, both in test fixtures: `TestGracefulCloseWaitsForAPausedRouterAndRejectsItsLastRequest` changed a field that a loop had read, and `countNotices` read a slice without its mutex. It reported none in the product.

The end-to-end suites still build `cirrus` without cgo, so the detector does not see whole nodes.
