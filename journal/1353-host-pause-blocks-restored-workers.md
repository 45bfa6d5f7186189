# 1353: A pause of the host blocks restored workers (open)

**Found by** the `chronicle` tester. After SIGSTOP of the host for 9 s, a cloned `uvicorn --workers 2` killed a worker, and its stream ended in a reset. A booted instance and a single worker survived.

**Cause.** The host process serves the snapshot's pages. A worker that touches an unloaded page waits for it, while its supervisor keeps running and gives up after 5 s.

**Not fixed.** I considered three fixes, and built none:

- Serving pages from another process moves the keys, the working sets and the FUSE connection out of the host. The memory guard and the file system of deployed files would have to follow, since they block an app in the same way.
- Freezing the whole instance while the host is silent does not stop its clocks, so a supervisor's timeout can still expire at the thaw. It also stops apps that survive a pause today.
- Loading all pages after a wake gives up the memory that lazy loading saves, and the kernel can evict them again.

`cirrus-pager` keeps running during the pause, but cannot take over. It executes a fixed list of system calls, has no key, and cannot decrypt or decompress a page. Its only means is to abort the connection, which would turn each waiting fault into SIGBUS.

**Test.** `TestCloneReadsItsMemoryWhileItsHostIsPaused`, marked as a known bug.
