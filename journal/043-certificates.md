# Certificates for custom domains

## When to order

certmagic can order when a domain is added, or during its first handshake. Users often add a domain before they change DNS, so the first option starts with failures and a long back-off, and makes every router load every certificate. A handshake normally shows that DNS is in place. The router therefore orders on demand, and only for names in its table. The first client waits for the issuance.

Anyone can send a handshake for a registered name whose validation fails, and all tenants share one ACME account. So a failure blocks further orders for that name on that router for 5 minutes.

## Which challenge

TLS-ALPN-01 is answered inside `GetCertificate`, on the handshake's goroutine. HTTP-01 would put a path comparison on every request and a controller call on an event loop. Only the first is built. It does not work behind a load balancer that terminates TLS, but then the router needs no certificate.

## Storage

The controllers hold accounts, challenges and certificates, so one router can order while another is validated. That alone would break HTTPS on a router that restarts while the controllers are down. Each router keeps a copy of the certificates that it has loaded, and uses it if no controller answers within 500 ms.

The test runs Pebble: router 0 orders, router 1 is validated, both serve the same certificate, and router 0 serves it again after SIGKILL with the controller paused. Journal 110 covers renewal and the failure back-off.
