# 413: Goodput of a cluster-wide overload

The method is that of [342](342-load-control-on-real-machines.md) at a third of the size: 40 one-core hosts, 16 routers and 13 overloaded services. Three hosts had another snapshot class.
Four runs of `capacity.json` gave 519 to 543 requests/s, and percentages refer to 543. Clients time out after 1 s. The versions ran in the order of the rows, except the last two runs of the second row, which followed the third.

| Version | Goodput |
| --- | --- |
| Before | 67, 75% |
| A host counts all of its spreads against the two per CPU. Also [412](412-long-polls-beside-a-background-thread.md), and a low weight for flagged services | 87, 84, 81, 80, 88, 88% |
| That, without the four rules of [414](414-ablation.md) | 79, 76% |
| **That, and a costly instance stays busy for 50 ms while it has a request** | 90, 83, 86% |

A host used to join two spreads beyond those of its own shards, so up to five instances shared its core. Now 35 of 40 hosts had two, and none more than four.
Unlike the one spread per CPU of [344](344-cluster-wide-overload.md), one overloaded service leaves room for a second to spread.
The last row is no better than the second beyond the noise. Its commit message compares single runs, and overstates the gain. It has three rules fewer, and served p50 fell from 229-270 to 212-231 ms.

In one run of the second row hosts were idle 0 to 6% of the time. The host process took 6 to 15% and the hypervisor 3 to 11%.

## Other figures

- The step to 10,000 requests/s had a first-second p99 of 450, 526, 447, 392 and 385 ms, the last two on the final version. No change aimed at it, so other machines or other changes explain the difference from 815 ms.
- On three 8-core hosts it was 166, 69, 103 and 71 ms. The last three runs ended the step after 2 s.
- The load generator can collapse: after a stall it dials for each request, closed sockets use up the ephemeral ports, and `connect` takes all CPUs. That began after the first second in the runs with 526 and 166 ms, and made a fifth 8-core run invalid (5 s). Two more runs had a generator lag of 0.6 s later on.
- In the first 2 s of a flood of wakes, served p99 is 4.7 s, because the queue grows until its head has waited 500 ms. I guessed that the exemption for stalls caused it; a better estimate of queued work changed nothing.
