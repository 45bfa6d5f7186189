# 1102: Redirected standard input halves the shutdown timeout

**Found by** the `variants` tester, as a gap beside [1022](1022-pipeline-of-standard-error-halved-the-shutdown-timeout.md). A script with a TERM trap ran a server in the foreground, which flushed for 6 s of its 10 s. With input from a pipe, a here-document or, in a pipeline, `/dev/null`, 0 of 3 flushes finished each. The last release finished 2 of 2, so this is a regression.

**Cause, from the code.** `canBeForegroundCommand` requires the shell's own standard input. Otherwise the shell gets half of the timeout to forward SIGTERM, but defers its trap until the server has exited.

A here-document of `dash` has a second cause: the shell holds the pipe as its own input, so the unread text counted as a shutdown message.

**Fix.** The host also compares the shell's heap before and after SIGTERM. A shell that is in the same `wait4` with the same stack and heap has deferred its trap, so its newest pipeline is the foreground job, whatever its input. The server may be any command of it. A wrapper's own standard input is no message.

Sending SIGKILL a whole timeout after the host's last SIGTERM was rejected. It would break two promises: no process 60 s after the idle timeout, and 1 s plus the shutdown timeout for a suspended instance.

**Test.** Seven cases of `TestServerGetsOneSIGTERMUnderAnyWrapper` time out without the fix. The two that repeat a wait are controls, in which the trap does run.

**Cost.** A few reads of the heap of a shell that has several children. By the code, the server still waits if that heap exceeds 4 MiB, or if another child's exit changes it in the first 30 ms of the stop; that was not tested.
