# 595: A restore split a named semaphore in two

Found by the `snapshots` tester. In every clone of a Python server with a `spawn` or `forkserver` pool, tasks failed and a lock had two holders.

## Cause

glibc maps a semaphore under a temporary name, links the real name and deletes the first. The checkpoint saved the creator's mapping as an unnamed file, and the named file separately.

## Fix

A deleted mapping whose inode still has a name in `/tmp` is restored from that name.

Test: the case `named_semaphore` of `TestStateSurvivesRestore`.

## Cost

None.
