# 846: A dead host that stayed a recorder blocked deploys

**Found by** the `recheck` tester, as a regression of the second fix in 677. With one of four recorders long dead, the loss of a machine with a controller and a host left every deploy unacknowledged.

**Cause.** The dead host kept the set at four, so the write quorum needed all three others.

**Fix.** A fenced host stays as before. A dead one stays only while a single recorder would remain without the crashed hosts, which is when most are down.

**Left.** A host that is dead for good looks like an early victim of a power loss, and a set cannot tolerate both. If such victims are dead before the controllers stop and two or three recorders remain, the restart needs all of them, as in 2161006.

**Tests.** `TestCrashedHostsStayRecordersWhileTheSetNeedsThemToTolerateALoss`. `TestReadQuorumSurvivesASlowPowerLossThatDestroysOneMachine` is marked as a known bug.

**Cost.** Availability: the smaller set tolerates fewer lost recorders at a restart, as described under Left. No format or protocol changes.
