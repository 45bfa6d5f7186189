# 1611: The notice of dropped log lines stayed in memory

**Found by** the `operations` tester, as a gap in [1333](1333-full-disk-dropped-log-lines-silently.md). A host dropped 100 lines on a full disk, and was killed 65 s after space had been freed. The log had neither the lines nor a notice.

**Cause.** Only further output or a shutdown called `Store.Flush`, which writes the notices.

**Fix.** A failed flush is repeated after 5 s.

**Test.** `TestNoticeIsWrittenWithoutFurtherOutput`.

**Cost.** One failing write every 5 s while the disk is full. A crash within 5 s after space is freed still loses the count, as an exit on the full disk does.
