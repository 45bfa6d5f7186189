# 589: Clones repeated Go's runtime.cheaprand

A trial of ID libraries after [588](588-libraries-that-draw-entropy-at-load.md) found it: two clones returned one value from `bytedance/gopkg`'s `fastrand`.

## Cause

Each thread has a second generator, meant for the scheduler. The package reaches it through `go:linkname`, and the reseeder left it alone.

## Fix

Every restore randomizes it too.

## Test

`TestRestoresRepeatNoRandomValue/go`

## Cost

One more `getrandom` call for each thread in a wake.
