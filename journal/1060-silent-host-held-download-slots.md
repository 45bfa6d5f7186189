# 1060: One silent or slow host blocked a controller's downloads

**Found by** the `recovery` tester. A host was cut off while it downloaded the files of eight deploys. It held all 32 slots, and a tiny deploy took 20 s instead of 8 s. A host at 50 Mbit/s had a similar effect.

**Cause.** In HTTP/2, a write deadline only queues RST_STREAM, which a full socket buffer blocks too. The test of entry 721 used a plain pipe, and its reproducer HTTP/1.1. The slots also had no limit per host.

**Fix.** A write that has not returned 1 s after its deadline closes its TCP connection. One host gets at most 16 of the slots for blobs on the disk.

**Rejected.** `HTTP2Config.WriteByteTimeout` would apply to every connection between nodes.

**Tests.** `TestDownloadEndsOnABlockedHTTP2Connection`, `TestSlowHostsCannotTakeEverySlot`.

**Cost.** The other calls on that connection fail too. [1130](1130-slow-hosts-held-download-slots.md) replaces the limit per host.
