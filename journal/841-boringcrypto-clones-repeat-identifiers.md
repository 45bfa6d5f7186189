# 841: Clones of a Go app with BoringCrypto repeated identifiers

The `recheck` tester built a server that uses `rs/xid` with `GOEXPERIMENT=boringcrypto`. It was cloned, and every instance had the same counter. Release `2161006` boots it.

## Cause

The check for a use of `crypto/rand` reads a flag of `sysrand.Read`. BoringCrypto bypasses that function, which stays linked, so the clear flag counted as proof.

## Fix

A program boots if it has the `randReader.Read` method of BoringCrypto or of an OpenSSL backend. Go distributions with OpenSSL were not run.

## Test

`TestOnlyKnownSafeAppsAreCloned/Go_prefix_with_BoringCrypto`, with a stripped program.

## Cost

Such an app boots even if it draws no value before the snapshot, or its backend is inactive.
