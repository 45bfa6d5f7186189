# Races in finding a forked worker

## Problem

`TestCrashOfAForkedWorkerIsNeverACompleteBody` failed once in a run without root: a killed worker's body reached the client as complete.
Under CPU contention it failed in 1 of 12 runs. Temporary log lines showed which process the host had watched.

## Causes

Reads of `/proc` are not one snapshot.

| The host watched | Because | Now |
| --- | --- | --- |
| Nothing, after 0.7 ms | Either the app seemed idle, since the parent was read while it waited for a child, and the child after its exit. Or a second search missed the worker that the first had found | The wait continues while the accept queue is not empty, needs two such results in a row, and returns the handle that it found |
| The parent | Its state was read while it slept in `accept`, and its descriptors after it had accepted | The connection must be held both before and after the state is read |
| The parent | By our reading, it ran `wait4` in its handler, which sets the state `S` even with `WNOHANG` | `/proc/PID/syscall` must show a blocked system call |

| Version | Failed runs, each with 300 crashes |
| --- | --- |
| Before | 1 of 12 |
| First row only | 3 of 30. Two had watched the parent; the message of the third was not kept |
| First two rows | 0 of 40, and then 3 of 60, all with a SIGCHLD handler |
| All | 0 of 120 |

Wrong guess: reading the state after the descriptors is enough. The parent also sleeps after it has closed the connection.

## Open

By our reading, a parent that sleeps between `accept` and `fork`, for example in a guarded system call, is still taken for the worker.
