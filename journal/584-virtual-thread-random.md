# 584: ThreadLocalRandom on a virtual thread repeated in every clone

The `snapshots` tester found it on Java 21, with an executor whose virtual thread had drawn a value during the warm-up.

## Cause

The seed is a field of the `VirtualThread` object, and the reseeder visited only the platform threads.

## Fix

It also randomizes the seed of each live `VirtualThread`. A dead one is left alone, since another object may overlap its fields.

## Test

`TestVirtualThreadsAreReseededOrSelectBoot`

## Cost

The tests need Java 21, from conda-forge.
