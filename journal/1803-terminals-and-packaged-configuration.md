# 1803: Pseudoterminals, and the host's configuration files

## Pseudoterminals

`openpty` failed, so ttyd and Jupyter's terminal were unusable. Each sandbox now mounts its own devpts while it waits in the pool. One for each slot
would save a mount, but a tenant's `chmod` would reach the next. `/dev/tty` exists too, since programs open it for their controlling terminal.

- The checkpoint took any device for a path to open again, which would have given a resumed app a new, unconnected terminal. An open terminal is now state that cannot be saved.
  Saving the pair, its settings, its queues and its session is possible, but an idle terminal server holds none.
- All sandboxes share `kernel.pty.max`, so each gets 64.
- A terminal makes every line discipline of the kernel reachable, so the seccomp filter refuses `TIOCSETD`.

## Chromium

Debian's `/usr/bin/chromium` is a script that reads `/etc/chromium.d/*`, which the generated `/etc` lacked. Any program in `/usr` can depend on its package's files in `/etc`.

| Option | Result |
| --- | --- |
| Add the directory to the list of patterns | Fixes one program |
| Copy all of `/etc` that every user may read | Shows the host's addresses, and passwords in files with a careless mode |
| **Copy each file whose checksum equals that in dpkg's database** | Chosen. Published content is no secret. The test machine has 275 candidates, with 1.8 MiB |

Files that an operator has edited, or that an installation script has generated, still need a pattern. Hosts without dpkg have only the patterns. An image has none of these problems.
