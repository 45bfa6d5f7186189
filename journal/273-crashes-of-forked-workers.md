# Seeing the crash of a worker that is reaped at once

## Problem

A dead process's socket closes with the FIN that also ends a close-delimited body. The host looked for a
zombie with a bad status. A parent that ignores SIGCHLD, or reaps in its handler, leaves none.

## Options

The first four were rejected from knowledge of the kernel, without a trial.

| Option | Why not |
| --- | --- |
| Treat every vanished worker as crashed | Fails every response of a healthy forking server |
| `SO_LINGER` on the listener | Cannot tell `_exit(0)` from a kill |
| Process connector, taskstats or `acct` | Need the initial namespaces or root, and do not say whose connection it was |
| ptrace on the parent | Stops the app at every signal |
| A pidfd on the process that holds the connection | Chosen. From Linux 6.15 it keeps the exit status after the reaping |

The pidfd must exist before the worker dies, and a worker can write and die faster than the host can look. But
it cannot answer before it has the request. So for a server that is prepared to reap at once, which the build sees in
its signal masks, the host connects, waits until the connection's holder sleeps, opens the pidfd and only then
writes. It stops waiting for an instance in which one process holds two connections in a row. For other
servers it looks for the holder in the background when a close-delimited body begins.

`TestCrashOfAForkedWorkerIsNeverACompleteBody` fails on `eb3fcdb`. Now 200 of 200 crashes are errors, and 100
of 100 clean exits are complete. One run without root, for a clone and for a booted instance, gave 50 of 50 each.

It still misses a reaped worker before Linux 6.15, and one that is forked after its request was read and dies
before the host has looked. The delay that the wait adds to a forking server's requests was not measured.
