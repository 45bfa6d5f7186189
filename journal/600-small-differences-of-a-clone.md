# 600: Five small differences of a clone

Found by the `snapshots` tester, and the third also by the `core` tester. A FIFO without a writer reported `POLLHUP`, an `O_TMPFILE` file could not be linked, a fired `EPOLLONESHOT` entry fired again, a `flock` that only a mapping kept was lost, and `/tmp` lost its mode. The same report had two cases of Python's `random`, which belong to reseeding.

## Cause

The restore's temporary writer counted as one that had left. Unnamed files became memory files. `epoll_ctl` always arms `EPOLLHUP` and `EPOLLERR`. Locks were read only from descriptors. Only the entries of `/tmp` were saved.

## Fix

The restore opens the FIFO again after the last writer, uses `O_TMPFILE` in the same directory, consumes one event of each disarmed entry, locks the mapping's file, and sets the mode.

Test: the cases `fifo_without_writer`, `unnamed_file`, `disarmed_watch`, `mapping_lock` and `scratch_mode` of `TestStateSurvivesRestore`, and `TestUnnamedFileInTheAppDirectoryStaysMapped`.

## Cost

An entry whose file has no event at the restore cannot be disarmed completely, so a later hang-up is reported once.
