# 956: A test's Python wrapper missed a SIGTERM right after its restore

Found by `TestServerGetsOneSIGTERMUnderAnyWrapper/program_that_writes_to_a_pipe`, in a run of the suite without root on six shared cores.

The wrapper's handler wrote to the server's pipe only after the server had died, and got `EPIPE`. The instance was 92 ms old.

CPython runs a handler between bytecodes, or when a system call fails with `EINTR`. A signal that arrives just before `wait4` interrupts nothing, so its handler runs when the child has exited.

**Cause.** A restore releases processes in stages, so the server can answer while its wrapper is still in the restorer, with all signals blocked. Samples at the start of the failing stops showed the wrapper reading the release pipe.
Its SIGTERM stayed pending, and arrived just before the repeated `wait4`. The host then saw a wrapper that only waits for its child, and signalled the server. By the code, the blocked SIGCONT also made any such wrapper pass for an init.

**Fix.** A stop first waits until each wrapper's main thread is blocked in a system call outside the restorer's addresses, or has used three clock ticks of CPU time.

| Six or eight copies of the test on two cores | Failures |
| --- | --- |
| Before the fix | 27 of 72 |
| A first attempt, which knew only the restorer's `futex` wait | 20 of 48 |
| With the fix | 0 of 72 |

**Test.** The case `Python handler that writes` of `TestServerGetsOneSIGTERMUnderAnyWrapper`.

**Cost.** A busy wrapper gets SIGTERM up to 30 ms of its CPU time later. The wait ends after an eighth of the shutdown timeout.
