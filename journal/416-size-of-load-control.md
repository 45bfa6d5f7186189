# 416: Load control has more code and fewer constants than the released one

## Method

Lines exclude tests, comments, blank lines and imports. Files count whole, so each side includes some admission and escrow code that cannot be separated.
A constant is a named literal or a default of a `Config`. Format versions, kernel defaults, the activator's sizes and inline literals are not counted.

| Part | Files at eb3fcdb | Files now |
| --- | --- | --- |
| Router | `dispatch/{admission,refusal,spread,throttle,window,sessions}`, `activator` | `policy` without `readiness`, `dispatch/{pending_request,environment,sessions}`, `activator` |
| Home | `home/{config,holder,holder_list,ledger,account,link,message,saturation,scaler,shedder,spread,surge}`, `provision/holder` | `escrow/{config,holder,holder_list,ledger,account,link,message,round,spread}`, `scaler`, `provision/holder`, `store/spreads` |
| Host | `gate/{gate,admission,grant,restore}`, `admission/{limiter,load,saturation,weight,lease}`, `forwarder/{backlog,queue_tracker}`, `cgroup/weight` | `gate/{gate,admission,grant,restore,sampling}`, `core/frames`, `limiter`, `instances/{load,sampler,lease}`, `forwarder/backlog`, `cgroup/{cpu,tree_weight}`, `process/cpu` |
| New targets | None | `gate/{wake_queue,ramp,wait_timeout}`, `peers/reachability`, both `readiness`, `deploy/replication` |

| Lines; constants | eb3fcdb | Before this entry | After |
| --- | --- | --- | --- |
| Router | 880; 34 | 1,032; 17 | 1,032; 17 |
| Home | 1,232; 40 | 1,420; 15 | 1,403; 15 |
| Host | 1,093; 39 | 1,252; 29 | 1,225; 29 |
| New targets | | 365; 5 | 366; 5 |
| **Total** | **3,205; 113** | **4,069; 66** | **4,026; 66** |

Seven further constants are multiples of others, which hides a factor each, and seven are aliases. Both aims, less code and about 30 constants, are missed, also without the last part.

## What was removed

Some of it is in files that the table omits.

- Five booleans of a rejection, and the function that turned them into `session.Retry`. Four places built rejections, and now one does.
- The gate's copy of `session.Acquire`, and the escrow's copy of the grant's flags, each with its conversion.
- The escrow's own CPU count, whose default differed from the gate's.
- The enum of load levels, of which only "memory is full" was left.
- A decrement of the spread count that was unreachable. A mutation that the new test survived showed it.

Every figure that the simulator's tests log stayed the same, including the counters of 1,000 schedules. The traces of 200 schedules differ only in lines that print a `Decision`, whose fields changed.
One metric changed: a request for a superseded revision that is returned for lack of CPU now counts as a rejection.

## What stayed

- `spread.membersByHost` repeats `members`, but a round would be quadratic in 256 hosts without it.
- Constants with equal values, such as the several of 1 s, have unrelated reasons. Deriving one from another would lower only the count.
- The remaining 800 lines of difference are rules. [414](414-ablation.md) shows that deleting one needs a run on real hosts.
