# 555: 429 beside a slow wake that failed

## How it showed

The `history` tester sent two requests to a service with a cap of 1, whose boot failed after 2 s. The second got `concurrency_limit`, although no request ever reached an instance.

## Cause

After 44 rounds, about 1 s, undelivered requests counted as proof of saturation.

## Fix

They never do. A request above the cap waits as long as those that hold the slots, through a boot too, and tells its router of the longer wait. It gets 429 when they are delivered, or their slot when they fail.

## Other attempts and options

Seed 5,023,263 failed the simulator's final check, which expects one refusal among cap + 1 requests. They lasted 1 s, and 32 instances took longer to start, so the last request was rightly served. The check now keeps them open until each is delivered or refused.

A prompt 503 was not tried. It would still refuse a request with nothing open.

## Test

`TestRefusalFollowsTheDeliveryAfterASlowRestore`, which replaces the test that required the early 429, and `TestRequestAboveTheCapWaitsForTheWholeBoot`. The simulator passed 100,000 new seeds from 5,000,000.

## Cost

In a burst above the cap of a dormant service, the refusals are as late as the wake.
