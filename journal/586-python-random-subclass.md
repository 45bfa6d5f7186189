# 586: An indirect subclass of random.Random repeated in every clone

The `snapshots` tester found it with a class two levels below `Random`.

## Cause

The search for generator types followed `tp_base` for one step.

## Fix

It starts at `_random.Random` and repeats until it finds no new type.

## Test

`TestOnlyKnownSafeAppsAreCloned`: `Python indirect subclass` and `Python base class`

## Cost

One pass over memory for each level of inheritance, during a deploy.
