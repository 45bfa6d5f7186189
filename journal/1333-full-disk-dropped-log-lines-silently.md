# 1333: A full disk dropped log lines without a report

**Found by** the `procedures` tester. About 130 of 200 lines were missing, and only the host's own log had a warning.

**Cause.** `flushService` discarded its buffer after a failed write, with the buffer's count of dropped lines.

**Fix.** The store counts those lines for each service. Readers get an entry with the count, and the next successful flush of any service stores it. Keeping the lines themselves would take up to 512 KiB for each service.

**Test.** `TestLinesThatCannotBeWrittenAreReported`.

**Cost.** One map entry for each affected service. A host that exits while its disk is still full loses the count.
