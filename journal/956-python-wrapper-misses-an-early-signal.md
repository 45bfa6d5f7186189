# 956: A test's Python wrapper missed a SIGTERM right after its restore

Found by `TestServerGetsOneSIGTERMUnderAnyWrapper/program_that_writes_to_a_pipe`, in a run of the suite without root on six shared cores.

The wrapper's handler wrote to the server's pipe only after the server had died, and got `EPIPE`. The instance was 92 ms old.

CPython runs a handler between bytecodes, or when a system call fails with `EINTR`. A signal that arrives just before `wait4` interrupts nothing, so its handler runs when the child has exited.
The inferred cause is that a restored process stands just before its call until it is first scheduled, and that the test stops the instance by then.

| Wrapper, six or eight copies of the test on two cores | Failures of 72 |
| --- | --- |
| Writes in its Python handler | 27 |
| The same, but the stop comes 1 s later | 0 |
| Writes through `signal.set_wakeup_fd`, in the C handler | 0 |

The test now uses the last form, with the same assertion and no delay.

Not fixed: an app with such a wrapper can meet the same race if its instance stops right after a restore on a busy host. Its server then gets SIGTERM in place of the wrapper's message.
`TestPythonWrapperHandlesSIGTERMRightAfterARestore` keeps the first form as a known bug.
