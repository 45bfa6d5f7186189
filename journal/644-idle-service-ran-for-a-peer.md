# 644: An idle service ran long after 60 s to handle a peer's event

**Found by** a reading of the code against the guarantees.

**Cause.** When an HTTP server closed a kept connection, the instance was resumed and saved again, at any time of its sleep.

**Fix.** That happens only within 30 s of the idle timeout, and the following trial keeps the original deadline. A later event stops the instance. The only later run is then the one for SIGTERM: 1 s plus the shutdown timeout.

**Test.** `TestPeerEvent`.

**Cost.** If a server closes an idle HTTP connection later than that, the next wake starts a new instance.
