# 1173: A stale router presented a deleted project's certificate

Found by the `validators` tester. While a router was down, a project was replaced by one with the same name, service name and domain. Without a controller, the router presented the old certificate for the new owner's page.

## Cause

`Core.CheckDomain` tested only whether the service key still had the domain.

## Fix

It also reports a removal if the service was created after the router's record of the domain. A restore from a backup imports services before domains, so it does not look like that.

## Test

`TestStaleRouterPresentsNoCertificateOfAPreviousOwner`, with a service that is deleted and deployed again.

## Cost

Such a router also withholds the certificate if the same owner recreated the service and supplied it again.
