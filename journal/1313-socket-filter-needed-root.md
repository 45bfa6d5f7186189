# 1313: A test's socket filter needed root

**Found by** the suite as an ordinary user. `TestStreamWithOutputReleasesTheLeaseOfALostClient` failed with `EPERM`, and two cases of `TestLivenessSeparatesDeadMachineFromPausedProcess` were skipped.

**Cause.** They lost a client's packets with `SO_ATTACH_FILTER`, for which this kernel requires `CAP_NET_ADMIN`.

**Fix.** They set `IP_MINTTL` to 255, which needs no privilege. Their assertions are unchanged.
