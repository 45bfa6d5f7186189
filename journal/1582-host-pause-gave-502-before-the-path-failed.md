# 1582: A host's pause gave 502 before the path had failed

Found by the `records` tester. A request that started with a pause of 13 s got `host_lost` after 10 s, where the manual said 21 s. The session survived, and a request from 0.5 s earlier got 200.

## Cause

The manual contradicted itself. `checkStream` applies the 10 s limit on the wait for an instance to every request without a final lease, as `requests.md` promises.
At 2161006, `guarantees.md` agreed: "502 after 6 to 10 s". 600e643d added the 21 s, which is the session's timeout.

## Failed attempt

A sent request without any reply lasted as long as its session. After the pause of 13 s it got 503 `unavailable` at 13.0 s, in 2 of 2 runs, so it still failed, although with a known delivery.
That exceeded the promised wait, as it would a shorter `--deadline`, and failed `TestEveryWaitEndsAtTheDeadlineFromArrival/sent`. It was undone.

## Decision

The code stays. `guarantees.md` gives 6 to 10 s again, and says that this applies during a pause too.

## Test

`TestEveryWaitEndsAtTheDeadlineFromArrival/sent`, unchanged.

## Cost

None.
