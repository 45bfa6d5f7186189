# 661: A reset on a kept connection lost the suspended instance

Found by the `suspension` tester. A load balancer reset idle connections. The resume failed with `resume a connection: connection reset by peer`, and the app never got SIGTERM.

## Cause

The relay forwarded the reset while the restore program was still in `connect`.

## Fix

A resumed relay forwards data and a close at once, but holds any reset until `KeptConnections.Close`, which follows the restore. Accepting the error in the restore program was rejected: a failed `connect` discards the job that the peer sent before its reset.

Test: `TestResumeDeliversWhatPeersSentBeforeTheyClosed`.

## Cost

The app sees the reset just after it resumes, and no longer before.
