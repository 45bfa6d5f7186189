# 1471: A promoted revision confirmed a page that its predecessor wrote

**Found by** the `workers` tester, as a gap in [1174](1174-remaining-stale-validators.md). The older revision booted after a preview's build and wrote its page. After the promotion, a client with that page got 304.

**Cause.** The dates since a revision's creation counted as ambiguous only beside a revision with a higher number.

**Fix.** They count beside any other revision, unless the change itself creates the target.

**Test.** `TestPromotedRevisionConfirmsNoPageThatItsPredecessorWrote`.

**Cost.** Files that a revision wrote before its promotion, or writes during a split, get 200 instead of 304.
