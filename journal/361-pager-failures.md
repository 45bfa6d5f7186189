# 361: A pager that dies, pauses or finds a damaged chunk

## Unkillable threads

`request_wait_answer` in `fs/fuse/dev.c` waits uninterruptibly once the server has read a request. Two cases follow.

- The host is stopped, and the survival timer kills its instances. A thread whose request was read stays until the host resumes.
- The host is killed while its own thread waits for its pager: the guard reads `/proc/PID/mem`, and `FUSE_NOTIFY_STORE` waits for
  a page that a pending read has locked. That thread keeps the descriptor table, so `/dev/fuse` never closes. The
  watchdog's socket does not close either, so the instances would outlive the host.

| Option | Result |
| --- | --- |
| A pager process | The store can still wait for its own server, and keys and statistics need a protocol |
| One page of readahead, which makes reads asynchronous and the wait killable | Kept, but by reading the kernel it reverts to synchronous reads under `MADV_RANDOM` and after 100 more misses than hits |
| Reply `EINTR` to `FUSE_INTERRUPT` | Any handled signal would become `SIGBUS` |
| **A sentinel process that owns the mount and calls `umount2(MNT_FORCE)`** | Chosen. It gets `PDEATHSIG` from a dedicated thread, which ends even if another cannot, and it polls the watchdog's pidfd |

Without `MNT_FORCE`, `TestAppOfAPausedHostCanBeKilled` fails. The sentinel is a stub, and also gives an unprivileged host its
user namespace. Older kernels refuse `MNT_FORCE` there; that case is untested.

In case the sentinel is killed together with the host, pages are pushed only before the app runs. Later prefetching uses
`POSIX_FADV_WILLNEED` on the FUSE file, which skips locked pages. If the connection ends for any reason, the pool is replaced.

## A damaged chunk

`EIO` becomes `SIGBUS` or `EFAULT`, and a JVM handles the first. So the pager kills the sandboxes and withholds the reply until they
have exited, or for 2 s. The host deletes the file and copies a replica's. A damaged learned set only falls back to the image.

## Waiting for a page is not idleness

A synchronous FUSE wait is in state S until the kernel learns that the server has no interrupts. The timer rule (journal 300) would
have taken such a thread for idle, so the pager declares that in its first reply. I missed a second observer: the
long-sleep trial counted only state R. Once, on a loaded machine, it accepted an app that exits after a sleep. It now counts D too.

## The pager's process must not map its own file

My tests did, and deadlocked under repetition. A synchronous fault held the process's mmap lock for reading, an `mmap` queued behind it, and the
server's read of `/dev/fuse` behind that. The host only passes the descriptor on and calls `pread`, and now the tests do too.
