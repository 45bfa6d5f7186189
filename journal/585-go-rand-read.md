# 585: math/rand.Read returned the same first bytes in every clone

The `snapshots` tester found it: four clones returned one 4-byte ID.

## Cause

`Read` keeps up to six unused bytes of its last value in the global `Rand`. The reseeder replaced only the runtime's states.

## Fix

It finds that `Rand` by the type of its source, and sets the count of unread bytes to zero.

## Test

`TestOnlyKnownSafeAppsAreCloned/Go_rand.Read`

## Cost

One more pass over a Go app's memory during a deploy.
