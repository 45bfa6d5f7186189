# 792: A process survived its own exit (partly open)

Found by the `ledger` and `stacks` testers. It was a regression of [544](544-worker-crash-looks-complete.md). After `os._exit(3)` and a signal, other threads kept running, or a truncated response looked complete.

## Cause

The wait for the guard is interruptible ([619](619-guarded-calls-and-signals.md)). glibc 2.36 then calls `exit`, which ends one thread and was not reported.

## Fix

The filter also reports a failing `exit`. If the code before it has the number of `exit_group`, the guard repeats that call with signals blocked. No process survived afterward, and 0 of 1,003 truncated responses looked complete.

After a second interruption the library executes `hlt`, so the process dies of SIGSEGV: 10 of 500 exits among four `SIGCHLD`s. A C library without the fallback would do so after the first; none was run.

Removing the interception would make every exit exact, but was rejected. The host could then not order an exit against a response's last byte, and a host in a container would again miss failed workers.

Test: `TestInterruptedExitEndsEveryThread`, and the known bug `TestInterruptedExitKeepsItsStatus`.

## Cost

Such a process has another failing status than it chose.
