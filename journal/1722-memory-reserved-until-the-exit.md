# 1722: One reservation rule for wakes and stops

**Problem.** A wake released its reservation within 1 s, and an [urgent stop](1070-successor-overtook-queued-stop.md) could take what other stops had reserved. Instances load saved pages on demand, so a burst of either could exhaust the host, and the kernel then killed an unrelated instance. [Entry 1020](1020-mass-stop-exhausts-host-memory.md) had rejected longer reservations for wakes, because a host then refuses while memory looks free. An explicit `no_capacity` is better than another tenant's kill.

**Fix.** Every start reserves the larger of its footprint and its image's writable memory, less what it has loaded, until it exits. Urgency and the overcommit accounting are deleted. Instead the queue of stops has an order: those with a successor first, then those with connections. When memory is short they try one at a time, so the next exit's memory goes to the most urgent.

**When to measure what is loaded.** That reads each process's `smaps_rollup`. The first version did so after 250 ms and then at doubling intervals. The second does so only before a refusal, with a pause of four times the sweep's duration.

A burst of 200 resumes of small Python services within 100 ms, on one host with four CPUs and ample memory. Both builds ran at the same time and swapped CPUs, nine bursts each. The baseline is the same code with a release after 1 s. No wake was refused or booted.

| Reservation | Median wake, median of the bursts (range) | Slowest wake, likewise |
| --- | --- | --- |
| For 1 s | 708 ms (454 to 1,386) | 1,212 ms (925 to 2,606) |
| Until the exit | 653 ms (433 to 1,369) | 1,202 ms (963 to 2,512) |

The machine's load, 78 to 148, moved the figures more than the rule did. Two earlier runs of the first version took twice as long as their baseline, which suggested the samples as the cause. That was a wrong guess: later runs showed no such difference. The second version stays because it gives an awake instance no timer.

**Not measured.** A host that is short of memory. Tests of the driver show the refusal with a simulated size of the machine.

**Cost.** A successor can wait for one more stop's shutdown, and starts after 13 s regardless. A resume whose heap exceeds the free memory is refused, and the instance is stopped. A single stop still needs only its footprint ([1091](1091-one-stop-refuses-other-wakes.md)), since otherwise a full host would send no SIGTERM.
