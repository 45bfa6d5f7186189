# 303: Kernel state is restored exactly, or selects boot

| State | Decision | Reason |
| --- | --- | --- |
| Socket options, buffer sizes, backlogs of other TCP listeners | Restore | A table of defaults for a new network namespace. A new socket of the host would have the host's sysctls. `SO_BUF_LOCK` tells which sizes the app set |
| Access times, times of links, modes of socket files, stale socket files | Restore | gunicorn 25 sets the mode of its control socket |
| Directory and link times, sticky bits and extended attributes in `/app` | Restore | The archive dropped them |
| Guard pages in the second of two merged mappings | Restore | `mergeMappings` dropped them |
| Open SQLite database | Boot | The device number changes too, and SQLite uses both to share locks between connections |
| Connections between the app's processes | Boot | `TCP_REPAIR` needs a capability that the restore has dropped by then. A socket pair has no names |
| `SO_REUSEPORT` on the app's port | Boot | The host creates the first listener, and only sockets of one user share a port |
| Hard links in `/app` | Boot | A copy-up would separate the names |
| Unread datagrams, multicast, socket filters, `mlock`, `mseal`, scheduling policy, affinity | Boot | Rare in servers |
| Landlock | Boot | `/proc` does not show it. The checkpoint adds 16 layers, the kernel's maximum, which fails if there was one |
| Protection keys | Still not enforced | V8 uses them, so Node would boot. This CPU has none, so a restore could not be tested |

A rule that any file open for reading and writing means boot was rejected, because scratch files and shared memory are
open that way. The check reads SQLite's header. A new database is empty until its first write, so an empty file counts too.
That caught gunicorn once, between `mkstemp` and `unlink`, in an engine test that does not wait for quiescence.

The Landlock check changes the process. That is harmless while a checkpoint kills the app; one that lets it run on needs another check.

`npm start` selected boot, because npm's check for a new version had a connection open. The default environment now turns that check off.
