# 684: The race detector stalled the controller's tests

Found by CI: `TestControllerWhoseBucketRefusesItIsUnhealthy` failed in one of two runs.

**Failed attempt.** The test alone passed 200 times under the race detector on four busy cores. It fails only beside the package's other tests: the controller was listed as `unreachable`, because it missed the 1 s poll.

**Cause.** The race phase of `scripts/test` had no `-parallel`, so one process started 32 clusters at once. On a loaded machine, the median test took 17.4 s, and 2.6 s with 8 at a time. Two runs with 32 had two failures each, in four different tests. Two runs with 8 had none.

**Fix.** The race phase runs 8 tests at a time on 32 cores. The four assertions of a controller's state also asserted its speed; they now compare the first state that the controller has reported.

That was not enough: in one of three further CI runs, two other tests timed out in the store. Whether CPU or disk was short was not measured. The package now runs alone, after a `sync`.

**Cost.** CI runs that package after the others instead of beside them.

**Left alone.** `cirrus nodes` lists a controller that stalls for 1 s as `unreachable`, even the one that serves the call.
