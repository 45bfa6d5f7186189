# 1640: A repeated removal overrode its cancellation

**Found by** the `meters` tester. The removal of a crashed host was cancelled, and the host returned. `cirrus node remove` kept running, and after a restart of its controller it removed the healthy host.

**Cause.** `RemoveNode` did not notice that its stored request was gone. The command then repeated the interrupted call, and the new call saw only cancellations that followed its own start ([1522](1522-cancellation-missed-a-waiting-drain.md)).

**Fix.** The call fails once its request is gone. The command reads the store revision from `ListNodes`, and sends it with every attempt of a drain or removal. A cancellation after that revision fails the attempt.

**Rejected.** Only ending the call: a paused controller cannot end it. Comparing times: the controllers' clocks can differ.

**Tests.** `TestCancellationEndsThePendingRemovalOfASilentHost`, `TestRepeatedDrainAndRemovalFailAfterACancellation`, `TestRepeatedNodeCommandKeepsItsStartRevision`.

**Cost.** Three API fields, and one `ListNodes` call for each command, which waits for its poll of a silent controller. A controller of an earlier release ignores the revision.
