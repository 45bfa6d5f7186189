# 611: The checkpoint accepted descriptors that no restore could recreate

The `core` tester found four kinds, each of which lost a suspended instance. A later probe of about 90 kinds of state lost the instance in nine more cases.

## Cause

The checkpoint checked what it could read, not what the restore would have to do.

## Fix

Restored now: `/proc` files of tasks that are created later, for which a process waits until all exist, and memory files with `F_SEAL_EXEC`.

Refused now: a path that the app can no longer open or execute; a descriptor too close to the hard limit; a symbolic link or an `fdinfo` file; sockets that could not share their port again; an epoll entry for another process's pidfd; a writable mapping under `F_SEAL_FUTURE_WRITE`.

Test: the cases `task_files` and `execution_seal` of `TestStateSurvivesRestore`, and ten of `TestUnsupportedStateIsNamed`.

## Cost

One injected `access` for each path. A refused app boots, or gets SIGTERM.
