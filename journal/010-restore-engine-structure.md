# The structure of the restore engine

## Problem

A request to a dormant service must get its first byte in 5 ms at the median, and
the service must hold no memory while it sleeps. The engine has to work without
root, for unmodified apps, and it cannot trust them. [002](002-own-restore-engine.md)
says why we wrote our own; this entry records the choices inside it.

## Decisions

**A generated stub runs the restore.** A Go process has threads and an address
space of its own, so it cannot become the app. The stub is an interpreter of under
500 bytes that keeps its whole state in one register, so a new thread needs no
stack. Unlike the prototype's plain list of calls, it has results, jumps and an
atomic decrement. That is enough for a barrier, for an init loop, and for all of
the sandbox's namespace set-up, which therefore needs no second helper program.

**Pid 1 is the stub, not the app.** An app that is pid 1 ignores SIGTERM unless it
has a handler, and leaves orphans unreaped. With a separate init, a single process
is simply the smallest tree, so trees needed no second design. It costs one fork on
each wake, about 0.2 ms.

**The program is compiled at checkpoint time and stored in the image.** A cache of
plans in the host would cost 20 to 200 KB for each service, and a miss on exactly
the wakes that matter. Now the host keeps a header and sends one short message.

**Files are opened once, by init, above the app's highest descriptor.** Each
process duplicates the ones that it had. This preserves sharing of positions and
of pipe and socket ends without passing descriptors between processes.

**The checkpoint is destructive.** The booted app is never needed again. So the
checkpoint drains pipes, and finds the two ends of a Unix socket by sending an
index through one. `sock_diag` would have needed a netlink socket inside the
sandbox.

**A connection is restored as a real reset.** A TCP socket connects to itself and
then to `AF_UNSPEC`, which leaves `ECONNRESET` pending. Using a closed socketpair
would have been simpler, but gives a clean end of stream, which an app can mistake
for a complete response.

**The whole file is verified once, not at each wake.** Reading 200 MB takes many
times the wake target. A wake compares the inode, size and change time with those
that were verified. Damage below the file system after that point is not detected;
fs-verity would detect it, but needs a file system formatted for it.

## What went wrong

- The first test sandbox inherited a pipe from the shell that ran the tests, and
  the checkpoint treated it as the app's own, which means draining it. Only the run
  without root showed this, because it lacked permission. A checkpoint now refuses
  a sandbox whose init holds an unexpected descriptor.
- `clone3` with `set_tid` does not advance the pid allocator. A restored shell gave
  its next child the pid of the child that had just crashed, which hid the crash.
  The program now writes `ns_last_pid`.
- Init first released the app and then replied to the host. A kill between the two
  made a restore look failed although the app might have read a request. The reply
  now comes first.
- Six checkpoints of an app that keeps starting processes, out of fewer than 100,
  failed on a pidfd whose process had just been reaped. Such a pidfd is now
  restored through a child that exits at once, and 100 of 100 passed.
- gunicorn changes the mode of its deleted heartbeat file so that its owner cannot
  open it. Without root, only the app's own description can read it.
