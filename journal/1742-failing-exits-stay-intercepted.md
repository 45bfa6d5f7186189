# 1742: Failing exits stay intercepted

## Problem

The guard reports each exit with a non-zero status, so that the host can tell a truncated close-delimited body from a whole one ([544](544-worker-crash-looks-complete.md)). A signal can interrupt that wait, and the C library then dies of SIGSEGV ([792](792-interrupted-exit.md)). The process connector and pidfds report the same statuses without a wait, so the plan was to stop intercepting, and to fail each doubtful response.

## Options

| Option | Result |
| --- | --- |
| Delete the crash detection | A prototype removed about 1,250 lines, and 200 exits among signals kept their status. A worker's death truncated a body silently again, as it does behind nginx |
| Take statuses from the connector, commit `843e8e5c` | Every crash was found, and correct apps failed: see below |
| Keep the interception | Chosen |

The second option was measured with no batching delay of the connector's events, at a load average of about 45 on 32 cores:

| Handler | Body | Errors in 200 requests |
| --- | --- | --- |
| A script, a forked worker or a threaded worker fails while it writes | Truncated | 200 each |
| `false` runs before and after the body | Whole | **200** |
| `sh -c 'printf bo; /bin/false; printf dy'` writes the body | Whole | **188** |
| A forked job fails before the body | Whole | 1 |

With the interception, each whole body must arrive in 20 of 20 requests of `TestOnlyTheCrashOfItsWriterFailsACloseDelimitedBody`, and does.

An exit event lacks two facts that the stopped process has: which sockets it held, and how many bytes had been written by then. A command lives for less than a millisecond, so an inspection after its `exec` event usually comes too late. In a container there are no events at all, and a short-lived worker's failure would be missed.

## Not built

- **Receive timestamps** would order most exits before the last byte. They do not tell a command that fails after the last byte from the writer. The kernel also stamps the event after it wakes the parent.
- **Ignoring a process during whose life no byte was written** would fix that, and hide a script that fails before its first byte.
- **Intercepting `execve` or `wait4` instead** moves the interruption to calls that shells make among signals.
- **Letting the C library's fallback `exit` pass** leaves the other threads of a process running.
- **Receiving notifications ahead of their turn** shortens the interruptible wait only behind other calls. A received call cannot be stopped, so a checkpoint would have to drain that queue.

No seccomp flag makes the wait uninterruptible ([619](619-guarded-calls-and-signals.md)).

## What remains

Python workers called `_exit(3)` with a timer whose handler lacks `SA_RESTART`, on glibc 2.36 and a loaded machine:

| Timer period | Deaths by SIGSEGV in 2,000 exits |
| --- | --- |
| None | 0 |
| 10 ms | 0 |
| 1 ms | 2 |

Such a process has another failing status than it chose.

A forked helper that holds the socket and fails after the last byte still resets a whole response. To the kernel it equals a worker that fails before it writes the rest, so any rule that spares the one hides the other. Sparing it once the app has shut the socket down is wrong too: Python's forking server does that in a `finally` clause, before its worker exits with status 1.
