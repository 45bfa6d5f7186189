# 603: `mremap` dropped `MADV_WIPEONFORK` in a clone

Found by the `leads` tester. A child read its parent's memory.

## Cause

The guard's conversion restored only the protection of a range.

## Fix

It also repeats the advice of each area that it has replaced.

Test: the case `advice_after_mremap` of `TestStateSurvivesRestore`.

## Cost

A conversion reads `smaps`.
