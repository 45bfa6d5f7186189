# 502: One request through a trusted proxy ended a whole session

The `clients` tester sent an `X-Forwarded-For` of 4,000 commas through nginx, and 20 streams of another service were reset.

## Cause

Each element became a `Forwarded` element that repeats the host. Nothing checked the result, and the host took a frame above 128 KiB for a protocol violation. A long `Host` or `X-Forwarded-Host` did the same without many elements.

## Fix

Empty elements are skipped, the conversion stops at `session.MaxHeadSize`, and a larger head gets 431. A stream that is given any oversized frame now resets itself and does not send it.

## Test

`TestHeadThatGrowsInTheRouterEndsNoOtherStream`, `TestStreamThatBreaksALimitEndsAlone`

## Cost

None: every request that now gets 431 failed before.
