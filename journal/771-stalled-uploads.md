# 771: Stalled uploads blocked a project's deploys

The `deploys` tester opened 32 uploads with a `read` token and sent one byte on each. Every deploy of the project then waited without a timeout, even after that token was revoked.

## Cause

An upload took one of the project's 32 slots before its scope was checked, and a body had no deadline.

## Fix

Both upload paths admit only `admin` and `deploy` tokens. An upload fails when it sends nothing for 30 s, or at its next read once its context has ended. The code is `unavailable`, so a command that was suspended retries when it resumes.

A project may also import only 4 archives at once in place of 32, since each import holds a list of files of up to 48 MiB ([768](768-retained-pax-headers.md)).

## Test

`TestStalledUploadReleasesItsSlot`

## Cost

A client that streams an archive must not pause for 30 s. A fifth concurrent archive waits.
