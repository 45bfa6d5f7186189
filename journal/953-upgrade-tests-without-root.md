# 953: The upgrade tests failed without root

Found by running `scripts/test` as a user without root, from a clean clone.

The four upgrade tests of the fault suite build a release before they start a cluster, and only that start skipped a test without root.
The build failed with "TestMain must call harness.Main", since the suite then has no build directory. They now skip first. As root they are unchanged.
