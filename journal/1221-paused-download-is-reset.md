# 1221: A paused download is reset after the app's close

**Found by** the `closes` tester.

**Symptom.** Clients of a Node app paused 80 downloads of different sizes for 345 s. In two runs, 2 and 1 ended in `ECONNRESET`, all of 4.5 to 4.6 MB. A pause of 30 s passed.

**Cause.** The app closes a socket with unsent data, and the host does not read while the client is paused. Linux aborts an orphaned socket with a zero window once its probe back-off reaches `TCP_RTO_MAX`, after about 330 s. The tester's runs were not traced.

**Regression.** Yes: fd32a551 passed its one run. 37f3e39d made the host send `Connection: close` to Node and CPython apps. A forking server that closes by itself failed 40 of 80 downloads in 2161006, to clients that sent that field, and none after the fix.

**Fix.** The app's FIN waits behind its data, so no event reports the close. Every 2 s, a paused exchange asks `sock_diag` whether a process still has the app's socket.
If none has, the host reads the remainder into its own memory, and forwards it under flow control. That covers every runtime, and also a server's own keep-alive timeout.

**Rejected, without a trial.**

| Design | Reason |
| --- | --- |
| Raise `tcp_orphan_retries` in the sandbox | It counts unanswered probes, and the host answers each |
| Enlarge the host's receive buffer | In advance, that only changes the sizes that fail. After the close, `rmem_max` may be too low |
| Send the remainder to the router at once | With `SO_SNDBUF`, it can exceed the 4 MiB at which a router resets the stream |

**Test.** `TestPausedDownloadOutlastsTheAppsClose` waits until the app's closed socket has sent everything and has gone, and only then resumes the download.

**Cost.** One netlink query per paused exchange every 2 s. The remainder moves from the kernel to the host's heap, at most 1 MiB with default buffers, and counts against the project's socket memory.
A project above that quota gets only that 1 MiB, so the reset remains possible if its app has also enlarged `SO_SNDBUF`. A kernel without `tcp_diag` gets no protection.
