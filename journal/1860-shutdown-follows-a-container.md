# Shutdown follows a container's rule

## Problem

The host tried to deliver exactly one SIGTERM to a server under any wrapper. To learn whether a wrapper forwards the signal, it paused the server with ptrace, watched pipes and sockets for messages,
and read the wait state of shells: 933 lines in six files. Each fix moved the failure. Six open bugs remained, and three of them lost a flush that the same script completes in a container:
a permanent handler got a second SIGTERM, a worker that its wrapper stops through a file was signalled, and tsx killed a server that the host had paused for 30 ms.
Whether a wrapper will forward a signal cannot be decided from outside.

## Options

The reference is the sandbox's own init, which forwards SIGTERM and exits with the main process, as `docker run --init` does. Docker itself was not run.

| Rule | Scripts that complete, of 62 with a timeout of 6 s | Fails where a container succeeds |
| --- | --- | --- |
| A container's: the main process alone, then SIGKILL for all | 24 | Never |
| Pause and observe | 56 | Yes |
| A container's, and further signals only in place of its SIGKILL | 57 | Never, by construction |

The third is in use. It acts at two points only. After the main process has exited, orphans get one signal each, servers first. At the timeout, processes that the host has not signalled get it and 3 s.
Nothing is paused or traced.

The final code ran 61 scripts with a timeout of 8 s: container signals completed 22, and all 22 complete under the new rule. Of the other 39, 33 complete.

## What it costs

- In five scripts the app's own wrappers signal the server twice: one signals its process group, as dumb-init and GNU `timeout` do, and another forwards. A server that dies of a second SIGTERM loses its flush, as in a container.
  The old pause merged the two signals. One test shows that such a server dies under both rules, and another that a server which tolerates the second signal flushes under both.
- A worker without a handler that flushes at the end of its input is signalled at the server's exit.
- 18 scripts in which a shell with a trap waits for a foreground server now take the whole timeout, as in a container, where they then lose the flush. The log names the remedy, `exec`.
- The longest shutdown is 58 s instead of 55, still within the 60 s in which an idle service must be gone.

## Rejected details

- A prototype read the process tree again at the timeout and signalled every process but the main one if none listened. That sent a second signal to processes that already had the host's, and made every hung server with a child wait 3 s more.
  One table of unsignalled processes now serves both points, so a hung main server is killed on time.
- Delaying the children of every parent with a handler, and not only those of wrappers, would protect a worker whose launcher forwards and exits. But a server's idle child, such as a compiler service, would then hold each stop for half of the timeout.
