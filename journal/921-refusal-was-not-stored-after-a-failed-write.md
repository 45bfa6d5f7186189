# 921: A refusal to move was not stored after a failed write

**Found by** the `maintenance` tester, from reading the code. A node whose disk was full when it refused a test restore (entry 727) forgot that at its next restart. An outage of its own controllers could then move it to the test cluster.

**Cause.** The file was written only when the refusal was new in memory.

**Fix.** Each refused announcement writes the file unless it is current. The restored cluster repeats its announcement.

**Test.** `TestRefusalIsStoredAfterAFailedWrite`.

**Cost.** One small read for each announcement. A disk that stays full until the restart still loses the refusal.
