# 718: A single controller could not be replaced

**Found by** the tester who followed the other testers' leads. Of two controllers, a running one was refused, and a stopped one left no majority.

**Cause.** Only stopped controllers could be removed.

**Fix.** A running controller is removed if most other voters run and have the artifacts, and then exits with status 0. If it gets the call itself, a peer commits the change: the peer must know of the commit, or it would wait for a majority of two.

**Test.** `TestOnlyControllerIsReplacedWhileItRuns`. It fails with a build of 2161006.

**Cost.** One RPC between controllers. Removing the leader costs an election.
