# Two start modes

## Problem

Every instance was a clone. A connection that was open at the snapshot came back reset, which broke 10 of 34
quick-start apps, and state that the engine could not save failed the deploy. Those apps need a boot for each
instance, and that boot must work while the controllers are down.

## Where a host gets the command and environment

| Option | Result |
| --- | --- |
| Ask a controller at each boot | Not built: puts controllers on the wake path |
| Add them to the service record | Not built: up to 128 KiB per revision in the memory of every replica, and in the feed |
| An image without processes | Not built: every reader of an image assumes a listener and a program, and the page format is about to change |
| **A small file stored as the snapshot** | Chosen: `process/boot_plan.go` |

The store seals, replicates, verifies and collects that file without knowing the difference. Only the driver reads it,
at each boot, so a dormant service keeps just an interned mode and reason in memory. Booted instances, clones and the
deploy's own boot are one type.

## Who knows the mode

A rebuild can decide differently from the deploy, and revisions of the first release have no decision. So the snapshot is
the authority: `status` asks a replica, and falls back to what the deploy stored. A stored `boot` is passed to rebuilds,
because an app that retries a database that is down has no connection, and would look safe to clone.

For the same reason the gate learns of a boot from the host (`ReportBoot`), not from the record. Without it, a boot
over 2 s started a second one beside it, and one over 10 s ended every waiting request with `wake_timeout`.
With a 3 s boot, 600 simultaneous requests and 900 spread over 4.5 s all got 200 from one instance.

## A wrong guess: a new sandbox for each boot

The first version booted wakes as it boots deploys, in a new slot, since that seemed small beside a boot. But each slot
then joined the pool, where no boot ever took it. The pooled stub now calls `execve` instead of restoring.

`BenchmarkBoot`, 150 wakes of a Go app in a row, three alternating runs, 32 cores at a load average of about 40:

| Sandbox | p50, ms | p99, ms | Idle sandboxes afterwards |
| --- | --- | --- | --- |
| New slot | 21.1, 21.5, 22.3 | 46, 43, 56 | 153 |
| From the pool | 15.9, 16.8, 16.0 | 21, 24, 20 | 4 to 5 |

At least 6 ms of that is the wait for quiescence (journal 291). The deploy's boot still takes a new slot; a checkpoint of
an app that was booted in a pooled sandbox has not been tried.
