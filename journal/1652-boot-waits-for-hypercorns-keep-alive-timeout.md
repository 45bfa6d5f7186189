# 1652: Every boot of Hypercorn waits for its keep-alive timeout (open)

**Found by** the `meters` tester. Hypercorn 0.18 with two workers answered after 0.4 s outside Cirrus, but each wake took 5.4 s, or 10.4 s with `--keep-alive 75`. No request failed.

**Cause.** `probeListener` half-closes an empty connection, and waits up to `acceptTimeout` for the app's close. Hypercorn accepts at once, but closes only at its timeout.

**Open.** No fix was built. Ending the probe once the accept queue is empty would not prove that a worker runs: a primary process may accept connections and pass them on later, as in Node's `cluster`. A request could then precede the workers.

**Test.** `TestBootDoesNotWaitForTheCloseOfAnAcceptedProbe`, marked as a known bug.

**Cost.** Up to 10 s for each boot of such a server.
