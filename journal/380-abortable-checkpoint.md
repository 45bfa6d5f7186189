# A checkpoint that the app survives

## Problem

The deploy's checkpoint destroyed the app and assumed a freshly booted one. A suspension must save a clone or a resumed
instance too, and must leave the app intact in two cases: a request arrives, or some state cannot be saved and the app is owed its SIGTERM.

## When the app is stopped

| Option | Result |
| --- | --- |
| Copy the private pages to a buffer, kill the app, then write (the prototype) | A request after the kill waits for the write and a restore. A failed write loses the app without SIGTERM. Not built |
| **Keep the app under ptrace until the image is complete** | Every failure is recoverable, and there is no buffer. The abort is checked after each step, each thread and each MiB |

From the cancellation to the return of `Suspend`, at a load average of 290 on 32 cores: Express p50 2 ms, maximum 20 (16 aborts);
Java p50 1 ms, maximum 13 (19 aborts). The commit cannot be aborted, and a request that hits it was not timed.

## What changed the app

| Side effect | Now |
| --- | --- |
| Pipes were drained | `tee` copies them |
| Socket pairs were drained | Unread data is a transient error. Refilling needs the peer, which is unknown if a later descriptor fails |
| An unlinked file's position moved; a protection key and a page were allocated | Reverted |
| An interrupted rseq section was aborted only in the image | Also in the thread |
| The Landlock check adds 16 layers, so a second check would fail | It is part of the commit. An instance that fails after it is stopped, never reused |

## What a restored process needs

- Injected calls run from the stub's code. From the vDSO, the guard would intercept `getrusage`, fail to trace a traced thread and kill the process.
- CPU times add the offsets that the guard holds.
- A connection that a restore had reset has zero counters, like a new socket. `POLLRDHUP` tells them apart.
- Wipe-on-fork memory is saved: a resume is no fork.

## Connections

| Option | Why not |
| --- | --- |
| `TCP_REPAIR` | The app's socket ends at the relay, so its sequence numbers mean nothing outside |
| Keep the sandbox's network namespace | A slot for each sleeping service |
| Save the bytes that are queued towards the app | An idle app has none; waiting 20 ms for an acknowledgment is simpler |
| **Keep only the remote socket; the restore binds and connects with the same addresses** | Chosen. The relay recognizes the SYN |

The relay holds a read lock from each read to the end of its write. A pause is a `TryLock`, so it cannot wait behind a stalled
write, and every byte of a paused relay is in a kernel queue. Sender queues are checked before receiver queues. Kept sockets are
watched with `poll`, because `MSG_PEEK` would consume a pending reset.

The tests abort at every check of a booted, a cloned and a resumed instance. For the first and last, the server sends a job just before each abort.

## A mistake

An aborted suspension gives one process a second wake. `EndWake` closed a channel, so that would have crashed the host. It was found by reading the merged code.
