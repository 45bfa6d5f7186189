# 1203: A restore reuses revision numbers (open)

**Found by** a review of the manual, which says that numbers are never reused.

**Cause.** A deploy takes the record's `LastRevision` plus one, and a restore returns that field to its value in the backup.

**Open.** No fix was built. A backup cannot know later deploys, and the nodes that do may be gone. Skipping a range of numbers would break retention, which assumes consecutive numbers, and two restores of one backup would still collide.

**Test.** `TestRestoreReusesNoRevisionNumber`, marked as a known bug.
