# 231: Telling a clone from a restart

## Hosts

A new process with the registered disk ID took the name at once, since the directory's lock proves that its predecessor has exited. A cloned machine has the same ID and
its own lock. With a stream open on the original, `eb3fcdb` admitted a second one at cap 1.

| Proof that the predecessor is gone | Verdict |
| --- | --- |
| None: always wait until it is fenced without requests, or dead | Safe, but every crash costs 9 to 38 s instead of 1 s |
| A counter in the directory | A clone of a running machine has the current value |
| The boot ID | A memory image has the same one, as does a container. A reboot changes it |
| The advertised address | It defaults to the host name, which is cloned too |
| **The same boot ID, directory inode and source IP; or the same addresses and a silent predecessor** | Built. A restart is as fast as before, and a reboot waits for the 2.5 s of suspicion |

The controller takes the source IP from the connection, so a clone cannot inherit it. Two details showed only on paper. A machine can have another source IP towards each
controller, so a refused host tries them in turn. And after a power loss the detector suspects nobody until a witness answers, which would have made hosts wait for routers; a
successor's request now counts as proof that the controllers are not cut off.

A cloned router still takes the name, as one with another disk does: it can forward from its stored table anyway, and registering marks its reports as incomplete.

My first end-to-end test passed on `eb3fcdb` too. The clone never reached the controller, because its copy of the driver's state named the original's process on the same kernel.

## Controllers

A clone's log is behind, so it rejoined as a learner, which removed the original, whose restart did the same. Now each controller that a starting one polls calls the registered address
of that name, and reports a different process there. Peers make the call because the clone may resolve its original's host name to itself. If the original is paused, the clone's
log can be current, and both would vote under one member ID. So a disk that appears at another address gets a new member ID whenever another controller leads.

## Left open

A running process that is duplicated with its memory has its original's process ID, and is not detected.
