# 505: A client was trusted after `PROXY UNKNOWN`

The `edge` tester put HAProxy with a Unix socket listener in front of a router. Its clients could forge `X-Forwarded-*` and `X-Real-Ip`.

## Cause

The load balancer's trust was replaced only if the header named a TCP source.

## Fix

After a PROXY header, only its source decides trust, and a missing source is untrusted. The app sees the load balancer's address.

## Test

`TestProxyProtocol`, which had asserted the wrong behavior.

## Cost

Health checks that send `LOCAL` or `UNKNOWN` lose their forwarding fields.
