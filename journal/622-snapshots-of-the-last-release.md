# 622: Snapshots made under the old rules stayed in use

**Found by** a review of the design causes. A snapshot stores the deploy's decision to clone or suspend, and the program that restores it.
Stricter rules therefore reach no service that is already deployed. Entry 435 saw the same from another side: clones of one development build failed on a later one.

**Fix.** `sandboxVersion` is 5, which changes the compatibility class. That had to follow [620](620-a-deploy-killed-connected-instances.md), or the upgrade's
rebuilds would have killed the queue consumers of every service. The version is still raised by hand: deriving it from the executable would boot every app at every upgrade.

**Tests.** `TestSnapshotsOfEarlierReleasesHaveAnotherClass`; `test/hosts/class_change_test.go` covers the rebuild after a change of class.

**Cost.** Each revision boots once more after the upgrade.
