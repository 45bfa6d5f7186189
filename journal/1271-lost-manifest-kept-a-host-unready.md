# 1271: One service's lost files kept an upgraded host unready

**Found by** reading the code, and reproduced in a unit test. It is a cost of entry 1132.

**Cause.** Readiness waited for the snapshot of every artifact that the host has. A build verifies the artifact against its manifest, which the first release did not store. If the controllers have lost it, or a blob that a repair needs, every retry fails.

**Fix.** The controllers' answer `not_found` ends the wait, as a missing artifact does. An unreachable controller does not.

**Left alone.** By the code, a host also stays unready while it lacks the memory to start one build, an eighth of the app's `--memory`. That is a shortage of the host, like a full disk.

**Test.** `TestSnapshotOfAnArtifactWithALostManifestIsNotPending`.

**Cost.** The rolling upgrade continues, and that service needs a new deploy.
