# 760: A controller's removal of itself left a revoked leader

**Found by** the `runbook` tester, with another of four controllers down. The command failed, the controller stayed the ready leader, and a crashed host was still not fenced after 50 s.

**Cause.** The controller revoked its own certificate and then tried to record that write on hosts and routers, which already refused it. Nothing finished a removal that stopped after the revocation. The refusal had no protocol header, so the error blamed incompatible releases.

**Fix.** Another controller performs the whole removal. The removal's record names the store member, and every controller removes such a member that remains after 10 s, if a majority runs without it. A revoked controller is not ready, and hands over the leadership. The name alone would not do, because a successor can reuse it.

**Tests.** `TestControllerRemovesItselfWhileAnotherIsDown`, `TestInterruptedRemovalOfAControllerIsCompleted`. The handover has no test.

**Cost.** None.
