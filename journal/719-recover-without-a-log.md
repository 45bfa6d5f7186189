# 719: `cirrus recover` refused a database without log files

**Found by** the tester who followed the other testers' leads. It sent the operator to a backup, although every record was on the disk.

**Cause.** It required the log, which it can rebuild.

**Fix.** A missing log is treated as a corrupt one.

**Test.** `TestRecoverAcceptsDatabaseWithoutLog`. It fails with a build of 2161006.

**Cost.** None.
