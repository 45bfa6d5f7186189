# 521: Open: a stale router presents a previous owner's certificate

A known limit, which a tester reproduced: a router that was down during a domain's move, and restarts without a controller, presents the old certificate. Hosts refuse the request, so the old page is never served.

## Cause

The router answers handshakes from its stored records.

## Fix

None was built. Refusing handshakes without a controller would fail every custom domain in each outage. Dropping the certificate after a host's rejection leaves the first handshake, and that rejection is `unavailable`, which a stale or overloaded host also gives. A fix needs a new session message with which a router asks a host during the handshake.

## Test

`TestStaleRouterPresentsNoCertificateOfAPreviousOwner` is expected to fail.

## Cost

None.
