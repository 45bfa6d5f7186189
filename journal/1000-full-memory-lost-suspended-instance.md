# 1000: A full host lost a suspended instance without SIGTERM

**Found by** the `audit` tester. A database sent a heartbeat to a suspended instance while another service filled the host's memory for 70 s. An acknowledged event was never flushed.

**Cause.** The resume for a stop could not use the memory reserve, and gave up after 60 s.

**Fix.** That resume may use half of the reserve. If that is too little, the stop retries for 24 hours and holds no stop slot between attempts. After 60 s it shuts down the kept connections, so locks and deploys wait no longer than before. A draining host gives up 60 s after its last running instance.

**Tests.** `TestResumeForAStopMayUseHalfOfTheReserve`, `TestStopWaitsUntilTheHostCanResume`, `TestDrainGivesUpAResumeOnlyAfterTheLastRunningInstance`.

**Cost.** A waiting instance keeps its disk space. An app that waits over 60 s must reconnect in order to flush.
