# 156: Why sustained wakes stop near 2,500 a second

The target is 4,000, and it is still missed. This continues [023](023-wake-throughput.md); "idle" and "shared" are as in
[155](155-bursts-and-pool-pacing.md). Driver figures are from `BenchmarkWake` with 128 workers and 4 or 16 cached images.

## It is not CPU

| Idle, three runs | Wakes/s | CPU ms per cycle |
| --- | --- | --- |
| `d933bb9` | 2,095, 2,178, 2,208 | 9.1, 8.3, 8.3 |
| `8fe2d07`, 8 permits | 2,078, 2,066, 1,987 | 8.0, 7.8, 8.1 |
| 16 permits | 2,124, 2,173, 2,043 | 8.3, 7.9, 8.3 |
| 32 permits | 2,289, 2,241, 2,268 | 8.0, 8.3, 8.1 |
| Another VM, `GOGC=800`: `8fe2d07` | 1,989, 1,869, 2,514 | 8.5, 8.5, 7.2 |
| `e02b5a3`, with a cheaper restore | 2,094, 2,326, 2,471 | 6.8, 6.5, 6.2 |

A fifth less CPU changed nothing, and half of the cores are idle. CPU alone would allow about 5,000 a second.

Through the router (idle, `f6de479`, 8,000 services over 200 cached images, 3 s measured), 2,000 wakes/s had a p99 of 493,
18 and 8.6 ms; the hypervisor withheld CPU from the first run. At 4,000/s for 1.9 s the last request waited 1.86, 1.13 and
1.13 s, which is 2,000, 2,500 and 2,500 wakes a second. The unmodified `sustained-wakes.json` (shared, one run) refused 51%
of its requests, all with `queue_full` or `wake_timeout`.

## It is the hand-over of the mount lock

A cycle takes `namespace_sem` eight times for writing and three times for reading: once to mount procfs, and twice inside
the overlay's mount. A context-switch trace (shared) showed 3.6 sleeps a cycle in mount locks, of about 1 ms each, and the
profile almost no spinning. My reading, from knowledge of the kernel's rwsem: a reader never spins, and is granted the lock
while asleep, so writers sleep behind it. Each hand-over then costs the wake-up of a halted vCPU. That fits the finding that
copying four mounts fewer under the lock gained nothing.

A throw-away C program did only the cycle's `clone` and mounts, from 32 processes:

| Variant | Cycles/s, shared | On 14 overloaded cores |
| --- | --- | --- |
| As in Cirrus | 1,738, 2,674 | 2,068, 1,782, 1,408 |
| Private mount points for each slot | 2,866, 2,790 | 2,534, 2,314 |
| Also without the `/tmp` bind and the layer's two operations | 2,956, 2,908 | 2,538, 3,392 |
| As in Cirrus, but without the overlay | | 3,370, 3,598 |

So the mounts alone miss the target here, even with three of the eight write acquisitions removed.

## Options

| Option | Verdict |
| --- | --- |
| Confine all mounting to 4, 6 or 10 CPUs, so that they never halt | Built as a patch. Idle: 1,356 to 1,420, 1,382 to 1,734 and 1,884 to 1,994 a second, against 1,633 to 2,053. |
| Pin each instance to a CPU for life | Built as a patch. 12% to 24% less CPU and about 7% more wakes (shared), but no load balancing. |
| Recycle without a permit | Built as a patch. Through the router, shared: 946 to 1,150 a second, against 1,015 to 1,105. |
| A resident pid 1 and mount namespace for each slot | Not built. Unmounts replace the copy and the destruction, so at best 7 of 11 acquisitions remain. An app shares pid 1's user ID, so its changes to that process's priority, affinity and limits would reach the next tenant. |
| Keep the whole artifact store mounted, covered, in each slot | Not built. Saves two acquisitions, but puts every tenant's code in every mount namespace. |
| Create overlays with `fsopen`, in batches that exclude writers | Not built. The seccomp filter, which the app inherits, would have to allow the new mount calls. |
| Keep idle CPUs polling (`haltpoll`), or run on bare metal | Not tried, since it is a setting of the whole machine. It should shorten each hand-over, and is the first thing to measure. |

A burst from a full pool does only the five acquisitions of the wake, and runs at about 4,000 a second. The lock
belongs to one kernel, so several small machines sustain more wakes than one large machine with the same cores.
