# 516: Each router had its own ACME back-off

The `edge` tester caused six failing orders in 2 s through six routers.

## Cause

Failures were kept in each router's memory.

## Fix

The time of a failure is stored in the controllers, and checked under the domain's lock before an order.

## Test

`TestBackoffAppliesToAllRouters`

## Cost

One stored value for each domain that has failed. Clock skew shifts the back-off.
