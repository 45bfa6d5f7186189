# 020: Recycled slots, disposable sandboxes

## Problem

A wake has a budget of a few milliseconds, and one machine should sustain 4,000 of them a second. The prototype needed
about 3 ms to create a sandbox, and created only 1,300 to 1,600 network namespaces a second. Full isolation adds cgroups,
a user namespace, two seccomp filters (each compiled by the kernel), routes and an nftables rule.

## Options

| Option | Verdict |
| --- | --- |
| Create everything for each wake, ahead of time in a pool | Hides the latency, but not the throughput limit of network namespaces. |
| Fork each sandbox from the Go host | Copies a descriptor table of thousands of entries, and needs `execve` and a cgroup migration each time. Not built. |
| Recycle the PID and mount namespaces too | Needs no mount of `/proc`, but the restore engine turns pid 1 into the app's init, and cleaning up after a hostile tenant is harder to trust than discarding. Not built. |
| **Recycle what the app cannot write to; discard the rest** | Chosen. |

A *slot* is a resident stub, the keeper, inside a user namespace, network namespace, cgroup and seccomp filter. A *sandbox*
is one fork of the keeper with new PID, mount and time namespaces. The fork inherits everything else at no cost.

## What makes reuse safe

- **Sockets.** An orphaned socket could hold the app's port, and a retransmitted SYN could reach the next tenant. A slot is
  reused only when `sockets: used` in its `/proc/net/sockstat` is back at its initial value. That one counter covers every
  family, and the sockets that the host still holds. After 1 s the slot is destroyed instead. `tcp_max_tw_buckets=0` and
  `tcp_no_metrics_save=1` remove the two kinds of state that the counter misses.
- **Late calls.** `Connect` and `SendSignal` share a lock with the exit, so neither reaches the slot's next sandbox.
- **IPC objects and keyrings** outlive processes. A snapshot cannot hold them anyway, so the filter refuses them and no
  sandbox needs an IPC namespace.
- **Page cache** stays charged to the cgroup. If it prevents a lower memory limit, the slot is replaced.

## User IDs

One shared ID would share the per-user kernel limits (pipe buffers, epoll watches) among tenants. Each slot has the ID
`0x70000000 + keeper pid`, which is unique among all hosts of a machine without an allocator. A snapshot needs the same ID
at every restore, so a user namespace maps it to 0. The value 0 lets that same namespace serve as the ID mapping of the
artifact's mount, so the app owns its files with no `chown`. The cost is that the data directory must support ID-mapped mounts.

## Files written during boot

`/app` is an overlay, because apps write caches beside their code. Replaying the upper directory at each wake would cost
time in proportion to its files. It is archived in the snapshot, extracted once per host, and mounted as a second lower layer.

## The survival timer

The starting design put a SIGKILL timer on the init of the outer PID namespace. From my knowledge of the kernel's signal
code (not tested), an init ignores a SIGKILL that does not come from an ancestor namespace. So a watchdog outside the
namespace holds the timer, and the init has `PR_SET_PDEATHSIG`. The first interface took a relative timeout, with which a
host paused just before the call would have extended its own life. It now takes an absolute `CLOCK_BOOTTIME` value.

## What a second kernel found

The development machine has Linux 7.3 with cgroups v1. Running the driver's tests on Debian's 6.1 with cgroups v2, under
QEMU, found two faults:

- Every new driver of one process moved it into another nested leaf cgroup, where a successor did not look for leftovers. Fixed.
- tmpfs has no user extended attributes before 6.6, so overlayfs cannot remove a directory of the artifact. Documented.

## Mistakes

- A restored PID namespace allocated pids from 2 again, so a crashed worker's replacement took its pid and hid the crash
  from `IsCrashing`. The engine now restores `ns_last_pid`.
- A write to `memory.limit_in_bytes` fails with `EINTR` despite `SA_RESTART`. The first burst benchmark hit it.
