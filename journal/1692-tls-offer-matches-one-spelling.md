# 1692: Other spellings of a TLS offer get 502 from an h2c app (open)

**Found by** the `transcripts` tester, as a gap in entry 1621. `Upgrade: tls/1.2` and `Upgrade: TLS` got 502. No client is known to send them.

**Cause.** `startRelay` searches for the literal `Upgrade: TLS/`.

**Open.** No fix or test was built, for lack of time.
