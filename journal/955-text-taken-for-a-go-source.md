# 955: Text and digests were taken for a source of math/rand

Found by `TestExamplesStayCorrectUnderLoadOnAnotherHost/Go`, in a run of the suite on two cores.

## Symptom

The Go example booted again on another host. Repeated builds showed why: "the app created a source of math/rand during boot", although it has none. Such a deploy is correct, but its wakes boot.

## Cause

A source is two indexes and 607 random words. The search checked the indexes, and that one of two windows of 36 words had no pointer or small integer.
Any text passes that, and so do SHA-256 digests. The example's heap is full of both, and sometimes has the valid indexes 273 and 0.

## Fix

All 607 words must look random: at most four small words, and the top bit in a quarter to three quarters of the bytes. By calculation, a real source fails that with a probability below 1e-12.
If the first index is zero, `Seed` may still be running, so 36 words suffice.

| Check | Builds of the example that chose boot mode |
| --- | --- |
| Before | 8 of 177 |
| Windows must not be ASCII | 1 of 247 |
| Windows must have balanced top bits | 1 of 349, with digests in the second window |
| All 607 words | 0 of 461 |

`TestOnlyKnownSafeAppsAreCloned/Go_text_after_two_indexes` fails without the change. `Go_used_source` requires the hazard for a real source with the same indexes.

## Cost

A build reads 607 words for each candidate, instead of at most 72. Its duration was not measured.
