# 706: A removed router served from a frozen table

**Found by** the `operator` tester. When its machine returned, it was ready, and answered 404 for newer domains.

**Cause.** A router with a stored table does not wait for its registration, and only logged the verdict.

**Fix.** On that verdict it fails `/readyz` and closes its listeners. Entry 709 covers a router that reaches no controller.

**Test.** `TestRemovedRouterServesNothing`. It fails with a build of 2161006.

**Cost.** None.
