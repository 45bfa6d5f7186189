# 683: One missed poll refused a controller's removal

Found by CI: under the race detector on a busy machine, `TestRemovalThatLeavesTooFewCopiesIsRefused` got "no majority is running (1 of 2 voters)" while both voters ran.

**Cause** (inferred from the code, since a failed poll is not logged). The check sent one poll with a timeout of 1 s, and took a missing answer for a stopped controller.

**Fix.** It polls up to four times before it refuses. A majority must still answer one and the same poll.

**Test.** `TestOneMissedPollDoesNotRefuseARemoval`. The test that failed is unchanged.

**Cost.** A justified refusal comes 1.5 to 4.5 s later.
