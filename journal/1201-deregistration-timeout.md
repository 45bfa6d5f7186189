# 1201: A router gave its only controller 1 s to record its exit

**Found by** `TestRemovalRevokesASuccessorThatNeverStarted` on an overloaded machine. The deregistration timed out, the router exited, and `cirrus node remove` asked for `--force`.

**Cause.** `Deregister` made one attempt of 1 s per controller, so a cluster with one controller had a third of the usual time.

**Fix.** The controllers share 5 s: one gets 5 s, two get 2 s each, and more get 1 s each as before. A host keeps its overall limit of 3 s.

**Cost.** A router whose only controller is silent exits up to 4 s later.

**Test.** `TestRouterDeregistersWithASlowController`.
