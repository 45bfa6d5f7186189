# 415: A request that causes refusals and then loses its slot

[411](411-refusals-wait-for-delivery.md) left this: A holds the only slot during a wake of over 1 s, B gets 429, and A moves and gets 429 too.

B's refusal has its proof: two requests existed at one instant, and A had the slot. The promise checker counts such an A as open if it is served or ends as `wake_timeout`.
So the question is what can take the slot from A.

| Cause | Without a fault? | Decision |
| --- | --- | --- |
| Its router leaves a silent host | No. A request that has been told of its restore is sent, and never fails over | Unchanged |
| A slow disk diverts it | **Yes.** 44 rounds take about 0.95 s, and requests are diverted until they are 1 s old. By reading, the round count also outlasts A, so its successors cause refusals at once | Fixed: a request that had its slot at a proof stays. The simulator reproduced it |
| Its restore fails, or finds no memory after a long download | Lack of memory is no fault | Unchanged, and not reproduced. A was admitted and its start failed. The checker would still report B |

411 was wrong to say that it replaced [315](315-refusals-beside-unused-slots.md)'s rule against diverting. Two timeouts of "1 s" on different clocks were no argument.

The alternative is never to refuse for an undelivered request. In the random schedules and the four scripts tried, only the test of a prompt refusal failed with it.
But by reasoning, the excess during a boot of over 8 s would then get `unavailable` after up to 10 s. That is a wrong code in a common case, to remove a disputable one in a rare case.
