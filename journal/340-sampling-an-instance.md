# 340: Telling that an instance is short of CPU

## Problem

The limiter of [201](201-queues-in-instances.md) inferred a queue from response times, overtaking and point samples of thread states, with
over ten constants, and never went below 8 requests. Its replacement was designed on a model in which "runnable for 90% of 10 ms" is exact and free.
Whether a kernel can say that had not been checked.

## The check

Linux 7.3, `HZ=250`, 32 vCPUs at a load average of 300; the subject had a high CPU weight. A Python script took 200 samples, 10 ms apart, of one
process in each case. One run. The cells are the percentage of samples judged busy.

| Subject | Truth | `schedstat`, 90% | Cgroup, 90% | **Cgroup, 75%** | Cgroup, 90% of 20 ms | State is `R` |
| --- | --- | --- | --- | --- | --- | --- |
| Spins | Busy | 80 | 80 | 98 | 98 | 100 |
| Spins, beside seven others on its CPU | Busy | 29 | 100 | 100 | 100 | 100 |
| Spins, with a quota of 0.25 | Busy | 26 | 98 | 99 | 98 | 100 |
| 2 ms on, 2 ms off | Not | 0 | 0 | 0 | 0 | 49 |
| 0.2 ms on, 2 ms off | Not | 0 | 0 | 0 | 0 | 8 |
| The same beside a spinner | Not | 0 | 0 | 0 | 0 | 9 |

"Cgroup" is `usage_usec` of `cpu.stat` plus the `full` total of `cpu.pressure`. Its mean over a run was within 0.02 of the truth.

- The model's 90% fails: another CPU's run time advances at the 4 ms tick, so 10 ms shows as 8 or 12. The threshold is 75%.
- `schedstat` adds a wait only when it ends, so it misses exactly the starved instance.
- A thread's state is one bit, and costs as much for one thread (60 to 70 µs, cache-cold, from Python) as both cgroup files (50 µs).
- I expected joining a v2 cgroup to wait for an RCU grace period. It took 0.1 to 0.2 ms. So on a machine whose controllers are in v1, a slot also joins the v2 hierarchy.

## Differences from the model

The figures are **simulated**, by the gate's tests (`cpu_model_test.go`). The other rows are by reasoning.

| The model | Built | Why |
| --- | --- | --- |
| Samples every instance with a request every 10 ms | 10 ms only while something waits for it; 100 ms after 8 requests or with a new one open; 1 s with only old streams | 0.5% of a core for each instance with a long poll |
| A busy instance's limit counts open requests | It counts those without a response head | Two WebSockets and a background thread would close an instance for good |
| Minimum 1 | 2 | The app idles during the round trip, and the next sample says "not busy" |
| After a sample that is not busy: 2 × unanswered + 8 | The headroom doubles from 1, and is 8 again only after an idle sample | 2% of samples are wrong, and each would give a 200 ms app 2 s of work |
| | Or three times the answers of 50 ms | An app with 5 ms of CPU and a 300 ms wait ran dry between samples: 75% goodput, also with one times. Now above 90% |
| Instances are added by runnable time | Only for a waiter, and only if the instances get their CPU time | A JIT or a spinner would start one instance per core, and a starved instance gains nothing from a second |

This check missed stolen time and page faults. [342](342-load-control-on-real-machines.md) has the changes that they needed.

The forwarder's backlog keeps its round robin, and lost its second, unadmitted queue: a flood gets few leases now.
The shell's 30,000 `TryLock` calls are gone, since on one CPU they only delay the holder. Their gain on large hosts was not measured again.
