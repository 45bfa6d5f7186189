# 722: A stream is cut without any majority (open)

**Found by** the tester who reproduced the journal's open problems. With two of three controllers and half of the routers dead, a stream through a healthy router and host is cut after 30 s.

**Cause.** The host cannot distinguish this from a partition whose other side has a controller majority and the other witnesses. That side declares the host dead after 38 s and reuses its slots, so the cap requires that the instances end first.

**Attempt.** In the membership model, I let exactly half of the witnesses renew a lease, and required a strict majority for fencing and death. The stream survived. But `TestSilentRouterDelaysTheReleaseUntilTheHostIsDead` failed: a host that fails with one of two routers is never declared dead. One lost machine of a small cluster does that, whereas this bug needs two faults. A controller of 2161006 would also apply the old rule to a host with the new one, and exceed the cap. I did not keep the change.

**Second attempt.** Half of the witnesses renewed only the survival deadline, and only if they included the first member. Death needed that member in a tie, and fencing was unchanged. The stream survived in the model, but the same test failed: a host that fails with the first of two routers keeps its slots, against the promised 38 s. Streams through the other router would still be cut. I did not keep this either.

A refused connection cannot prove a crash, since a firewall that rejects packets gives the same result.

**Why no rule fixes it.** Split the nodes into a side with the stream's router and host, and a side with a controller majority. Neither can tell whether the other has crashed. If the first keeps its stream and the second ever frees the slots, the cap is exceeded. Keeping every such stream therefore means that a dead host's slots wait for an operator whenever a router is dead too.

**Test.** `TestStreamSurvivesLossOfControllersAndHalfOfTheWitnesses` is expected to fail.
