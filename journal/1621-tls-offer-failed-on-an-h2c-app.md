# 1621: A request that offered TLS got 502 from an h2c app

The `tenants` tester suspected it. On a real cluster, a GET with `Connection: Upgrade` and `Upgrade: TLS/1.2` got 502 from a Node `http2` app, and 200 without those fields.

**Cause.** The host sent every upgrade request in HTTP/1.1, for apps that serve WebSockets beside h2c. An offer of TLS (RFC 2817) is optional, and accompanies an ordinary request.

**Fix.** For an h2c app, the host drops that offer and sends the request in HTTP/2. Other protocols still use HTTP/1.1: dropping all but `websocket` would break custom tunnels to apps that accept both versions.

**Test.** `TestTLSOfferReachesAnH2CAppInHTTP2` fails without the fix.

**Cost.** An h2c app cannot accept an upgrade to TLS.
