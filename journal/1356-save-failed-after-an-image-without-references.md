# 1356: A save failed after an image without references

**Found by** the `identities` tester, whose fuzzer rewrites its memory at each wake. 2 of 322 saves failed with `BaseLevel 1 is not between 0 and 0`, and those instances got SIGTERM.

**Cause.** The level of the next image's base came from the planned chain. An image that shares no page names no base, so its real level is 0.

**Fix.** Such an image becomes the root.

**Test.** `TestImageWithoutReferencesBecomesTheRoot`.

**Cost.** None.
