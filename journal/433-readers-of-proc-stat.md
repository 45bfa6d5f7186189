# Readers of /proc/PID/stat

## Problem

Journal 432 left the CPU time in that file at zero after a restore. Each app below used 1 s of CPU time, took one reading during its boot, and was cloned.
I expected only negative loads. The new **start time** does more harm, because libraries use it to detect a reused pid.

| Reader | In a clone |
| --- | --- |
| psutil, a `Process` from the boot | `cpu_percent` -3.8; `cpu_times` falls by 1.13 s; `is_running` false; `children` raises `NoSuchProcess` |
| pidusage | -273% |
| JVM, `Process.destroy` of a child from the boot | **Does nothing** |
| JVM, `ProcessHandle.current()` | Not alive; `info()` is empty |
| JVM, `getProcessCpuTime`; prom-client's first scrape | Right: they use system calls |
| JVM, `getProcessCpuLoad` | 0, as in a booted instance: `/proc/stat` reports no usage |
| Python's prometheus_client, Go's process collector | A counter near zero with a new start time, which is a valid restart |

## Options

| Option | Verdict |
| --- | --- |
| Shift the time namespace | The start time would be right only if `CLOCK_BOOTTIME` ran backwards |
| Bind a FUSE file over each `stat` | The only exact one; not built. The pager's file system has no open request or direct I/O, so it needs a second one, a mount for each process at every wake, and the next option on hosts without FUSE |
| Refuse every app that loads psutil or `ProcessHandle` | An import or `current().pid()` is harmless, and such apps would boot at every wake |
| **Refuse an app that holds an earlier reading** | Chosen: a live `psutil.Process`, an open `stat` file, a JVM's child, or the loaded class `ProcessHandleImpl.Info` |

A request can create a reader, so the check also precedes each suspension. Elapsed times, 15 suspensions each, at a load average of up to 190 on 32 cores:

| App | Check |
| --- | --- |
| Node, which needs no search of memory | 0.3 to 0.5 ms |
| Python that imports psutil | 9 to 72 ms |
| JVM, with a search for that class | 22 to 67 ms. ebbf164 therefore searched only at the deploy. That gave a resumed JVM wrong results to save time, and was reverted |

## Not detected

- A JVM that uses `ProcessHandle.current()` before a restore, does not call `info` before it, and calls it or `isAlive` afterwards.
- Code that keeps only the numbers, other libraries such as gopsutil, and psutil in free-threaded Python.
