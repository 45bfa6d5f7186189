# 1221: A paused download is reset after the app's close

**Found by** the `closes` tester.

**Symptom.** Clients of a Node app paused 80 downloads of different sizes for 345 s. In two runs, 2 and 1 ended in `ECONNRESET`, all of 4.5 to 4.6 MB. A pause of 30 s passed.

**Cause.** The app closes a socket with unsent data, and the host does not read while the client is paused. Linux aborts an orphaned socket with a zero window once its probe back-off reaches `TCP_RTO_MAX`, after about 330 s. The tester's runs were not traced.

**Regression.** Yes: fd32a551 passed its one run. Since 37f3e39d, the host sends `Connection: close` to Node and CPython apps. Servers that close by themselves probably failed before, which is untested.

**Possible fix.** Read the remainder from a closed app socket despite backpressure. `tcp_wmem` bounds it to 256 KiB by default. No fix was built, and the bug is open.

**Test.** `TestPausedDownloadOutlastsTheAppsClose`, marked as a known bug. Its app sets `TCP_USER_TIMEOUT`, so the kernel aborts the orphan within 1 s. In one run, the router received 194,560 of 395,776 bytes and then a reset.
