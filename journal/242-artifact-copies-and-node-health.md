# Artifact copies and unhealthy nodes

## Copies

A majority of the voters must have each artifact in use. Three places assumed it instead of checking: a learner
was promoted after a failed copy, a removal counted nothing, and a deploy trusted the record's `durable`.

- A learner waits, except for a blob that every other controller denies having. Otherwise one lost artifact would block every replacement.
- A removal makes the others repair, then counts. `--force` exists for the same lost artifact.
- A deploy verifies content, not names. At first it cancelled the slowest controller's copy, as before. For an artifact that was
  already durable, nothing then repaired that controller for an hour, and the new test timed out in 1 of 4 runs. The copy now continues.

## Frozen disks

A probe overwrites one byte with `O_DSYNC` every 2 s and fails after 10 ticks of a second. Ticks keep a paused
process from blaming its disk. The committed test blocks the probe with a FIFO, and it passed at each step below. Only
freezing real file systems (`FIFREEZE` on the loop devices of one host and one controller, under the fault workload) showed the rest:

| Step | Freeze | A deploy took | Unexplained errors |
| --- | --- | --- | --- |
| Report the state; move the host's shards | 70 s | 71.8 s | 542, and 321 refusals below the cap |
| The controller refuses calls, and the client's watchdog leaves it; the host drains | 45 s | 12.9 s | 366 |
| The same | 32 s | 12.7 s | 165 |
| The feed ends when the quorum check blocks | 32 s | 12.8 s | 0 |

I blamed the remaining errors on grants that the frozen host held. A goroutine dump showed otherwise: `Store.Sync` waited
for a lock inside etcd and ignored its deadline, so the controller kept four nodes on a feed 41 revisions behind.
Each row is one run. The freeze is not a committed test, because a killed test would leave processes that cannot be killed.

Two simpler responses were rejected. Withholding renewals cuts the host's streams after 30 s. Draining every unhealthy host turns
a stall of shared storage into an outage of warm services, so at most half drain.

A host without ptrace or XSAVE refuses to start. It could serve in boot mode, but as a replica it would silently make
every app that it builds slow.

## A flaky bucket test

It failed with internal errors of the S3 server, and I suspected the new bucket probe. 890 rounds of probes, writes and sweeps beside 5,755
listings gave no error. Two overlapping runs of the test did: SeaweedFS names sockets in `/tmp` by port, so they shared a filer.
