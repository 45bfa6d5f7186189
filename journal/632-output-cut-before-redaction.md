# 632: Output was cut before it was redacted

**Found by** the `deploys` tester, who read a whole secret from the fragments around a rate limit's notice, a truncated build output and a suspension.

**Cause.** Only whole lines were redacted, after each of those cuts. A notice of the platform in the middle of a line, and a clone that continues its boot's buffered line, cut in the same way.

**Fix.** The driver redacts the stream first, and withholds bytes that may begin a secret. A suspension hands those to the next generation. After a drop, output is skipped to the next line, or for the length of the longest secret.
At the end of an output, and at the start of a clone's, a fragment of four or more bytes is redacted too.

**Test.** `TestDroppedOutputRevealsNoPartOfASecret`, `TestTruncatedOutputOfAFailedBuildRevealsNoPartOfASecret`, `TestSecretThatSpansASuspensionIsRedacted`, `TestFragmentsAtACutAreRedacted`.

**Cost.** Output is scanned twice, since the log's writer still redacts the platform's notices.
