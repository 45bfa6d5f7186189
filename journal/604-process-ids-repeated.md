# 604: Children got the same process IDs after every resume

Found by the `leads` tester. One user's job overwrote another's `/tmp/job.$$`.

## Cause

The restore set the counter to the highest live ID.

## Fix

The checkpoint reads the namespace's `ns_last_pid` through the app, and the restore sets it.

Test: the case `next_pid` of `TestStateSurvivesRestore`.

## Cost

A main process without a free descriptor cannot be saved.
