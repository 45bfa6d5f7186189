# 693: The leak test counted a descriptor that was being closed

Found by CI: `TestRestoreCyclesLeakNothing` counted 10 descriptors after `Driver.Close`, and 9 before the driver's start.

**Wrong guesses.** Reading suggested the pidfds of `crashwatch`, the residency sample and the memory sample. On two lightly loaded cores, 160 starts and closes of a driver left no descriptor.

**Cause.** On an overloaded machine, 2 of 75 closes left one descriptor, a FUSE device, which was gone a second later. `Close` aborts both FUSE connections, and each server's goroutine closes its device when its read fails. The test counted at once. Its log had only the count, so this is the one cause that reproduced, not a proven one for that run.

**Fix.** Nothing leaks, so the test was wrong. It now waits for the driver's goroutines and then for its descriptors. It compares their numbers and targets instead of their count, so a failure names the descriptor. The garbage collector is off during the wait, since a finalizer would hide a leaked file. With the close of the artifact mount's root removed, the test fails and names it.

**Rejected.** `Close` could wait for the servers. One that is blocked on a failing disk would then block the replacement of the pool.

**Cost.** None in the product. The test no longer demands that the descriptors are closed at the moment `Close` returns.
