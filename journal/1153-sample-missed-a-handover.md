# 1153: A sample of quiescence could miss work that passes between threads

**Found by** repeated runs of the suite on a loaded machine. `TestFirstRequestFollowsTheWorkOfOverdueTimers` failed in two of four, both times with the Node app
whose timer reads a file 100 times. Its work passes between the event loop and the thread pool hundreds of times.

**Probable cause.** A sample reads the threads in turn. It finds none runnable if a thread wakes one that was already read, and sleeps before it is read itself.
Three such samples in a row released the first request.

**Fix.** The samples continue until no thread has blocked since the previous one, up to the bound of [697](697-fast-timer-delayed-every-wake.md).

**Test.** `TestIdleSamplesNeedProofUpToABound`, with scripted samples. About 1,400 wakes of that app did not repeat the failure, and neither did three versions of a ring of threads.

**Cost.** Two more reads in `/proc` for each thread. An app whose timers fire more often than every 2 ms needs 7 idle samples instead of 3.
