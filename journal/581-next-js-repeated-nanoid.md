# 581: Clones of a Next.js app returned the same nanoid

The `known` tester found it with Next.js 15 and a warm-up of the route that calls `nanoid`.

## Cause

`next build` minifies the package, so [the pool was not found](580-minified-pools-repeated-identifiers.md).

## Fix

The preload's record selects `boot`. The first version also booted every Next.js app whose warm-up rendered a page, and the example dropped that warm-up, which hid the regression.
The renderer has a pool of its own, for React keys, and Next.js wraps the random functions, so every call seemed to come from the wrapper. The preload now skips the wrapper's frames and exempts the renderer.

## Test

`TestRealAppsBehaveAsInContainers`: `nextjs-warm` boots, and `nextjs-rendered` is cloned.

## Cost

The example's pages draw UUIDs, so it sets `start_mode = "clone"` to keep its warm-up.
