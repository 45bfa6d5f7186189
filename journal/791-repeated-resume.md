# 791: A repeated resume could run an app twice

A review found three flaws in the repetition of a resume after a lack of capacity.

## Cause

A host without a free descriptor reported a failed restore although the app had been released. A late SYN of the failed attempt could take a kept connection. That attempt also flushed the withheld start of a secret, so the log had both halves.

## Fix

After `EMFILE`, the host closes the channel for reading: either the reply is queued and the restore has succeeded, or the app never runs. Only the current attempt may take a connection, and the withheld bytes pass to the next.

Test: `TestRestoreOfARunningAppSucceedsAlthoughTheHostHasNoFreeDescriptor`, `TestFailedRestoreCannotTakeAConnectionOfTheNextAttempt` and `TestSecretThatSpansARepeatedResumeIsRedacted`.

## Cost

In the first case all processes resume at once, so a request can precede overdue timers.
