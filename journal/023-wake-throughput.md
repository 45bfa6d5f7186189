# 023: Wake throughput and bursts

## Targets and results

`go test ./internal/driver/process -run none -bench 'Wake|Burst'` measures the driver without routing, on 16 images of a
small Go server with no heap, all in the page cache. The machine was an otherwise idle 32-vCPU AMD EPYC VM.

| Figure | Target | Measured |
| --- | --- | --- |
| One wake at a time, restore to response, 3 runs | | p50 2.0 to 2.1 ms, p99 3.0 to 3.5 ms |
| Sustained wakes with teardown, closed loop of 128, 15 runs | 4,000/s | **1,690 to 2,345/s: missed** |
| 1,400 wakes in 100 ms, full reserve, 6 runs | p99 500 ms | p50 132 to 147 ms, p99 247 to 290 ms |
| The same with an empty pool, 6 runs | | p99 1.2 to 2.7 s |

The last row is why a host keeps a reserve of 7% of its dormant services: 1,400 of 20,000.

## Roofline

A whole cycle costs 6.1 to 6.5 ms of CPU alone, and 8 to 10 ms at saturation, kernel threads and the client included. So
32 cores allow about 5,000 a second without contention and 3,800 with it. The profile is flat: no system call has a
tenth of it, and the largest item is waking other CPUs, which is expensive in a VM.

The benchmark keeps only 18 cores busy. In samples of blocked tasks' kernel stacks, most wait for the machine-wide mount
lock, directly or behind a mount point's inode lock. A cycle takes it about 11 times: to copy and destroy the mount
namespace, and to mount procfs, the tmpfs, `/tmp`, the artifact and the overlay. Teardown also waits for two expedited RCU
grace periods. A burst, which does only the wake-time mounts, ran at 3,600 to 4,000 a second.

## Changes

| Change | Its own effect | Kept |
| --- | --- | --- |
| Write a slot's sysctls through its first sandbox's procfs | Empty-pool burst p99 from 10.4–16.7 s to 1.2–2.7 s (separate sessions) | Yes |
| `setpgid` in place of `setsid`, which creates a scheduler autogroup | 1% to 6% more wakes a second in five pairs of runs, 28% in a sixth | Yes |
| Recycle at most 16 slots at once | 0% to 7% fewer wakes a second in five pairs, 20% more in a sixth; p99 7% to 44% lower in all | Yes, for the latency |
| Private mount points per slot, to avoid the shared inode locks | From 3% fewer to 20% more, median 6% more; needs three more superblocks per slot | No |

The first was a surprise. All namespaces' entries for one sysctl name share a dentry hash chain in a given procfs, and
each comparison takes a global spinlock. Creating slots was quadratic, and half of all CPU time went to `open`.

I expected the bound on recycling to raise throughput by preventing a lock convoy. It did not.

## Not tried

- Keeping a slot's overlay mounted for the next wake of the same artifact would remove most mounts in a benchmark with
  200 images. Real services are distinct and sleep for minutes, so it would rarely apply.
- A read-only `/app` would remove the overlay, and break apps that write beside their code.
- A resident pid 1 per slot would remove the procfs mount and the namespace copy. It is the most promising step, and needs
  the restore engine to stop using pid 1 as the app's init.
