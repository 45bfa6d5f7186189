# 779: Deleting a project lowered the cluster's usage

A tester saw the cluster's total fall. The total is a sum over the usage records, and `project delete` deleted the project's.

Each transaction that deletes such records now adds their counts to the record that already holds the late reports of deleted projects. A new project with the same name still starts at zero.

Test: `TestClusterUsageIncludesDeletedProjects`.

Cost: the deletion of a large project takes more transactions.
