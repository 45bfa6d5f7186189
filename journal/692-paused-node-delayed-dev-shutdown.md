# 692: A paused node delayed the end of `cirrus dev`

Found by CI: two membership tests hung for over 20 minutes in their cleanup, each with a host that SIGSTOP had paused.

**Cause.** A paused process does not handle SIGINT, so `cirrus dev` waited for its stop timeout. That had cost 2 minutes unnoticed, until [1020](1020-mass-stop-exhausts-host-memory.md) raised it to an hour.

**Fix.** SIGCONT follows the SIGINT.

**Test.** `TestPausedNodeReceivesItsStopSignal`.

**Cost.** None.
