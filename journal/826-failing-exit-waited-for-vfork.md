# 826: A failing exit hung for 10 s beside a failed `exec`

Found by the `recheck` tester. A Go server called `os.Exit(3)` while other goroutines ran a missing program. It was killed with SIGKILL after 10 s.

**Cause.** The guard waits for an exiting process's threads to stop. One was in `vfork`, and its child's own failing exit waited for the guard.

**Fix.** The guard interrupts such a thread and does not wait for it, because it stops before its next instruction.

**Test.** `TestFailingExitDoesNotWaitForAThreadInVfork`.

**Cost.** The guard polls for those stops.
