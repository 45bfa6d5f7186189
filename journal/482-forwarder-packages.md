# 482: Splitting the forwarder

Four jobs did not need the relay's state, and are now packages: `keepalive`, `backlog`, `silence` and `privatepath`.
The HTTP/1 and h2c upstreams stay with `exchange`. They call each other in both directions, so a package boundary would need an interface of about a dozen methods.

`util/quota.Pool` is now a `Counter` with a capacity, and the router uses the same `Counter`. A `Charge` stays one pointer, since each client connection has one.
The rest of `router/quota` became `router/eviction`, with the one loop over idle connections, and `router/uploads`.
