# 874: An app's after-restore hook no longer ran at each wake

**Found by** the `frameworks` tester. A Node app draws a UUID during boot, and renews a token in its hook. Its wakes answered 401.

**Cause.** Since [588](588-libraries-that-draw-entropy-at-load.md) such an app boots instead of being cloned. An app that boots is suspended, and a resumed instance gets no hook.

**Fix.** `--suspend auto` does not suspend an app that boots and has a hook. An app with a connection at the end of its boot was never cloned, and is suspended as before. The rule ignores the reason for booting, of which a rebuild has only the text.

**Rejected.** A hook at each resume would run twice in one process, which the manual rules out.

**Test.** `TestAppThatBootsWithoutAConnectionNeedsItsHookAtEachWake` and a case of `TestRefusedInstanceIsLeftToItsOwner`.

**Cost.** Each wake of such an app is a boot, also for a runtime that was never cloned. `--suspend always` restores suspension.
