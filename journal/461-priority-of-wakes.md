# 461: The priority of wakes

## Method

A run's p99 is too noisy to compare variants, and VMs differ. So the host switched each variant on or off at random every 1.7 s, independently of the others.
A cell is the change of the geometric mean of the time to first byte, relative to each app's median. Its standard error is understated, since
the wakes of one burst are not independent. The setting is that of [460](460-slowest-wakes.md). The commit "Keep the switches of the priority experiments" has them as patches.

| Variant | 1,416 Poisson wakes, ±2% | 581 in bursts of 7, ±4% | 1,392 in bursts of 6, ±2% | Kept |
| --- | --- | --- | --- | --- |
| The raised CPU weight lasts until the first response, not 20 ms from the start | −7% | −1% | −4% | Yes |
| Exits, checkpoints and recycling yield | −4%; p90 82 → 69 ms | +4% | −2% | Yes |
| Small restores go first | −1% | −13% | −1% | Yes |
| Prefetching after the response yields | 0% | −4% | −6% | Left to the pager's new policy |
| Supervisors and further workers resume after the wake | −4% | −7% | −2% | No: a request may need them |
| `SCHED_OTHER` instead of `SCHED_BATCH` during the wake | +2% | −1% | −6% | No: each thread must be switched back |
| Eight times the weight for all sandboxes during a wake | +3% | 0% | +1% | No |
| A restore's permit lasts 150 ms, not 25 | +3% | +1% | −2% | No |
| It lasts until the first response | +2% | +4% | | No |

**I expected that finishing wakes in order would halve a burst's median. It does not.** A restore alternates between parallel and serial steps,
so fewer at once leave CPUs to the neighbors:

| Variant | 948 in bursts of 24 on four cores, ±4% | 414 in bursts of 6 on one core, ±5% |
| --- | --- | --- |
| Permits last 150 ms | +7%; the last wake +18% | −4%; the last +15% |
| Permits last until the response | +10% | −9% |
| Twice the permits; on one core, one instead of two | +12% | −5% |
| The gate admits two wakes per CPU, not four | +9% | −4% |

After the pager's changes I tried the kernel's scheduler again, without bursts:

| Variant | 881 wakes with `--warmup`, ±2% | 1,106 with default settings, ±3% | 258 in bursts on one core, ±5% |
| --- | --- | --- | --- |
| All sandboxes have an eighth of their weight during a load | −4% | −6% | +1% |
| They have eight times their weight after it | +3% | +5% | −12% |
| `SCHED_OTHER` during the wake | +4% | +1% | +6% |

None moved the p99, which was about 85 and 170 ms, so none is kept. What remains is the apps' own work and seconds in which the whole VM is slow.

The weight's extension has a budget of a tenth of the host's CPU time, so that a flood of costly wakes cannot starve warm apps.

## Deploys and exits

| Option for a sandbox that no request waits for | Result |
| --- | --- |
| A low weight throughout | Not built: a saturated host would turn it into boot timeouts |
| Freeze or throttle it during wakes | Not built: a slow handler would stop deploys while CPUs are idle |
| **The idle scheduling class during `background.Pause`, and no reply to its misses** | Chosen. The pause's budget leaves it a third of the time |

The misses matter because the host serves them at its own priority. With `--warmup`, 36 services and two deploys always in progress, in two alternating pairs of runs:

| ms | Wakes p50 | p90 | p99 | Seven at once, p50 | Warm p99 | Deploy p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 39, 39 | 133, 143 | 254, 230 | 134, 118 | 57, 111 | 6,500, 7,900 |
| After | 18, 20 | 84, 72 | 217, 248 | 65, 95 | 212, 55 | 5,600, 7,600 |

The awake requests that are subtracted get no such priority, so these overheads flatter the gain by a few ms. The p99 did not move: it was Java's timer task.

The first version also delayed apps with an outbound connection. On two cores, the fault suite then found a deploy's instance that held a lock for 10 to 19 s,
while it yielded to the wakes that waited for that lock. Such an app and its trials no longer yield, and both seeds pass.

## Smaller changes

| Change | Effect |
| --- | --- |
| A TCP hash table for each sandbox | Reading `/proc/net/tcp` and `tcp6` takes 3 ms of CPU time, not 33. `sock_diag` would need another kernel module |
| Sandboxes for waiting wakes are created 16 at a time, not 2, and take no permit | 24 at once with a reserve of 10: −15% ±5%; p50 335 → 235 ms |
| The reserve is three standard deviations above the mean burst | Not measured alone. Keeping surplus sandboxes for 70 s instead would have added that time to each leak check |
| The Java agent initializes JCE, and the instance that a deploy suspends gets the default warm-ups | Not measured alone |
| Repeated warm-up requests end at half the boot timeout | Next.js deploys on one busy core. A timeout for each request would leave a deploy unbounded |
