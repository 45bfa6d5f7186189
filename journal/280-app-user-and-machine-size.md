# The app's user, and the machine that it sees

## User

nginx, php-fpm and Jupyter refuse to run as a root that cannot call `setuid`. Apps now have ID 1000.

The obvious change, `1000 X 1` in `uid_map`, breaks `/app`: layers are ID-mapped through the sandbox's user namespace,
root owns them on disk, and ID 0 would be unmapped. (Found by reading, not by trying.)

| Option | Cost |
| --- | --- |
| `chown` artifacts to 1000 on disk | A migration of every host's cache, and impossible without root |
| A second namespace for the mapping only | A descriptor or a process for each slot |
| **Nest: host X → outer 0 → inner 1000** | One more round trip for each slot, and one `NS_GET_PARENT` for each layer of a wake |

Nesting also gives unprivileged hosts the same path. nginx also needs its compiled-in directories, which are symlinks to `/tmp`.

## Machine size

An instance with 2 CPUs and 512 MiB saw 32 and 126 GiB. Programs ask in five ways: `/proc/stat` and `/proc/cpuinfo` (Node's
`os.cpus()`), `/proc/meminfo`, `/sys` (glibc, cgroup-aware libraries), `sched_getaffinity` and `sysinfo`.

| Option | Verdict |
| --- | --- |
| FUSE, as lxcfs | Live usage, but a mount and a server for each sandbox, and a stopped host would block reads |
| Mount the real cgroup filesystem | Go keeps `cpu.max` open, which the snapshot would have to carry; a v1 mount takes the global cgroup lock; does nothing for `/proc` |
| A real affinity mask | Right count, but two busy instances on the same two CPUs beside 30 idle ones |
| **Static files, and the memory guard answers the two calls** | Chosen |

The default limits' files are in the shared root, so they cost three bind mounts before the wake. Other limits mount a
tmpfs during the wake. `sched_setaffinity` is a no-op: with the emulated mask, every app would pin itself to CPUs 0 and 1.
`cpu/possible` keeps the host's value, because allocators index arrays of that size with `sched_getcpu`.

Wake p10/p50 of the Go probe in µs, 300 wakes, page cache warm, alternating runs on 32 cores at load 35–45:

| | Before | After |
| --- | --- | --- |
| Default limits | 2401/2738, 2801/3440, 2606/2968 | 2302/2898, 2435/2813, 2927/3999 |
| 1 GiB | 2433/2933, 2488/3020, 2669/3050 | 2423/3077, 3096/3758, 3373/4063 |

The default is within the noise. Other limits cost between 0.1 and 1 ms here. `sched_getaffinity` went from 1 µs to 29–48 µs.

Known gaps: usage is reported as zero. `btime` is the host's, without the time namespace's offset. A signal that arrives
before the guard has received the call can make it fail with `EINTR`, as it already could for `mremap`.
