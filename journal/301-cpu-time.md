# 301: CPU time continues from the checkpoint

A restored process starts with no CPU time, and Linux cannot set it. prom-client subtracts the value that it read during
boot, and throws on the negative difference.

| Option | Verdict |
| --- | --- |
| Boot an app that has read its CPU time | Every app with prom-client would boot, and so would runtimes that time their collector |
| Patch the vDSO | `getrusage` and `times` do not use it |
| A second seccomp filter, only in clones | A process can have one listener, and installing a filter would slow each wake |
| The guard computes the answer from `/proc` | User and system time there have a resolution of 10 ms |
| The guard repeats the call under ptrace, and adds an offset | Chosen: it is exact, and reuses the path of `madvise` |

The offsets are a table in the restore program, so the guard keeps no state, and `execve` drops them. The table names its pid,
so a forked child starts at zero.

A call took 0.25 to 0.51 ms in four runs of `BenchmarkGuard/cpu-clock`, at load averages of 120 to 260 on 32 cores. A guarded
call that the host only lets continue, as in a booted instance, took 0.04 ms. A profiler that reads a CPU clock at each function call
is therefore very slow. The effect on collectors that time their threads is unmeasured. `/proc/PID/stat` still restarts at zero.

## The race with the checkpoint

A thread can have one tracer. If the guard held a thread when the checkpoint attached, the checkpoint failed; in the other order
the guard killed the process. The prototype paused the guard for the whole checkpoint. That cannot work with `TransientError`,
which lets the app run again: its collector would block in `madvise`. The pause covers only the stopping of the tree, after which
no call can be pending. No test forces this race.
