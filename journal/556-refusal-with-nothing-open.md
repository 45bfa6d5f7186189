# 556: 429 although no request reached an instance

## How it showed

It was among the developers' known bugs, and was reproduced with a boot that fails after 3 s because its database is down.

## Cause

That of [555](555-refusal-beside-failing-wake.md).

## Fix

That of 555.

## Test

`TestRefusalFollowsTheDeliveryAfterASlowRestore`.

## Cost

See 555.
