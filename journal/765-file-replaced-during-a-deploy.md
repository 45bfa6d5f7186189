# 765: A file that was replaced during a deploy was deployed truncated

The `reports` tester found it, from a public report about another upload tool. A file with `max_refund=50` was replaced by a longer one while the client hashed other files. The instance read `max_refund=125`, which never existed on disk.

## Cause

The scan took a file's size from the listing, and later read that many bytes from whichever file had the name. The upload's check compared two reads of the same truncated content.

## Fix

After each read, the scan compares the open file's identity, size and modification time with the listing, and fails with the file's name. The upload still compares only digests, so a file that is merely touched after the scan does no harm. An overwrite in place that keeps the size and restores the time is not detected.

## Test

`TestScanDetectsFileChangedAfterItWasListed`

## Cost

One `fstat` per file. A log that grows during the scan now fails the deploy, and must be excluded.
