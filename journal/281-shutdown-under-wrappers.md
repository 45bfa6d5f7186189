# SIGTERM under wrappers

Init forwarded SIGTERM to the main process and exited with it. A shell dies of SIGTERM at once, so its server was
killed without a signal. Only the chosen option was built; the others failed on paper.

| Option | Problem |
| --- | --- |
| Signal every process, as systemd does | Kills the subprocess of the task that the server is finishing, and `tee` in a pipeline. A wrapper that forwards makes it two signals, and `process.once("SIGTERM")` dies of the second |
| Signal each process when it is orphaned | A shell with a trap and a foreground server never dies. `trap 'kill $!'` still gives two |
| Signal only the listener | Wrappers' traps stop running, and a restart loop starts another server |
| Intercept `kill` with seccomp and drop duplicates | A notification is interruptible until received, so a master that kills workers while SIGCHLD arrives would get `EINTR` from `kill` |
| **Stop the server, signal wrappers and server, continue** | Standard signals merge while pending, so the server gets one |

The server stays stopped until its wrappers have been idle for 30 ms, at most 500 ms. A wrapper that forwards later than
that still causes a second signal. Without a wrapper nothing is stopped. All other processes that existed at the start
get SIGTERM after the server's exit; later ones, such as a trap's commands, get none. Init outlives the main process if
SIGPWR is pending, which has no race with the main process's exit.

`shutdown_timeout` has a maximum of 55 s, because an idle service must hold no memory after 60 s.

## Exit status 155

Init reported a signal as 128 + n, and 256 statuses plus 64 signals do not fit in one byte. A pipe would cost a descriptor
for each instance, and a shared page would be inherited by restored apps. Init instead stores the signal in its
`RLIMIT_LOCKS`, which Linux ignores, and the keeper reads it from the zombie.

## Discarded files

The host keeps one descriptor of the scratch filesystem, and lists it after the exit, so that files which the SIGTERM
handler deletes are not reported. `__pycache__` and `hsperfdata_*` are skipped, or most Python and Java instances would log.
