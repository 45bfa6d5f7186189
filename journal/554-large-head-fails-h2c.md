# 554: A head just within the limits failed for an h2c app

## How it showed

The `edge` tester sent 1,020 fields, or 65,400 bytes, and got 502 with unknown delivery.

## Cause

The host parsed the head again with the client's limits, after the router had added its fields.

## Fix

The router has validated and formatted the head, so the host only splits it into lines.

## Test

`TestH2CAppGetsAHeadThatTheRoutersFieldsTookOverTheLimits`.

## Cost

None.
