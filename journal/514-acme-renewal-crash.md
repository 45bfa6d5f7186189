# 514: A crash during an ACME renewal broke the domain for good

The `edge` tester killed a router as soon as the new key appeared. Every later handshake failed on every router.

## Cause

certmagic stores the key and the certificate with separate calls, and orders nothing while both exist, even if they do not match.

## Fix

The key is appended to the certificate's value and read from there, so one write replaces both. A separately stored key counts as missing unless it matches, which repairs broken domains. Reusing the key would have been simpler, but would never rotate it.

## Test

`TestCrashAtAnyWriteOfARenewalLeavesAUsablePair`, `TestSeparatelyStoredKeyIsUsedOnlyIfItMatches`

## Cost

The stored certificate has one more PEM block. The separate key is still written, for older routers.
