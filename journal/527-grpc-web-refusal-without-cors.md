# 527: A page could not read the refusal of a gRPC-Web call

A lead of the `connectors` tester. The router's refusals had no CORS fields, so a browser would hide the status of a cross-origin call, and with it whether a retry is safe.

## Cause

Only the app's own responses had those fields.

## Fix

The refusal of a call with a gRPC `Content-Type` allows the request's `Origin`. A browser sends such a call only after the app has accepted its preflight. Other requests need no preflight, so allowing their origin would let any page read a private cluster's errors.

## Test

`TestOtherOriginCanReadOnlyTheRefusalOfAGRPCWebCall`. It checks the fields, without a browser.

## Cost

None.
