# 529: Handshakes failed in the second after a certificate's expiry

A tester saw 15 of 5,308 handshakes fail during renewals of 30 s certificates. With three routers and three domains, 85 of 7,633 failed in 100 s, all with `certificate has expired`.

## Cause

certmagic counts a certificate as valid until a second after its `NotAfter`, and renews a valid one in the background. OpenSSL rejects it from `NotAfter` on.

## Fix

A handshake that gets a certificate with under a second left waits until certmagic counts it as expired, and so waits for the renewal. With one such wait, 3 of 7,079 handshakes still failed, for a reason that was not traced. With the check repeated after the wait, 0 of 8,166 did.

## Test

`TestCertificateIsNotServedAroundItsExpiry`

## Cost

Such a handshake takes about 2 s longer.
