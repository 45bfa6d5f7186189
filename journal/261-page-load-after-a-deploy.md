# The first page load after a deploy

Chromium fetched `/` from r1 on an idle connection, which then closed, and its scripts from r2. With a page of 8 scripts, 5 loaded over
HTTP/1.1 (one on each other old connection) and none over HTTP/2. A fix must keep promises 1 and 3, and hold right after the acknowledgement.

Only the last option was built. The others were rejected by reasoning or by reading browser sources.

| Option | Assessment |
| --- | --- |
| Pin the connection to the new revision | Breaks promise 3 |
| Hosts tell routers to close idle connections | Races with the page load unless the deploy waits for every router. Each close also races with the next request of a busy API client, which then gets a reset |
| Close without a response when the request arrives | Browsers retry, but the request has no result, against promise 1 |
| 408 and close | The first choice. Chromium retries a 408 on a reused socket. But of the versions of Firefox's `nsHttpConnection` found, one has no such retry, and would show the error |
| `REFUSED_STREAM` | HTTP/2 only, so a second mechanism |
| **307 to the same URL, and close or GOAWAY** | An explicit, undelivered result that every browser follows, with the method and body |

The gate decides, so there is no race: ACQUIRE has `RejectsSuperseded`, and the gate has the record before the acknowledgement.
The old revision is not woken. The cost is one round trip per idle connection, at most six, once per deploy.

The redirect is limited to requests that follow it unconditionally. API clients, cross-origin requests and service workers may not, and keep the
old behavior. An undeclared pooling proxy could hold more old connections than a browser follows redirects, so a request with `Via` or
`X-Forwarded-For`, or without `Connection: keep-alive`, is excluded. `Sec-Fetch-*` alone is not enough, since plain HTTP origins do not get it.
The test covers localhost, a plain custom domain and HTTP/2, with a deploy, a rollback and a form. Firefox and Safari were not run.

Not solved: during a split, a browser's six HTTP/1.1 connections can have different revisions. That needs affinity.

## Pooling proxies

A trusted address without the PROXY protocol is treated as pooling. A separate flag would leave the default broken, and trusting
`X-Forwarded-For` only makes sense for an HTTP proxy. With nginx and `keepalive`, a 50/50 split now gives each revision 20 ± 2 of 40 requests.

By RFC 7239 the router's own `Forwarded` element was right to say `proto=http`. But it was the only element, so a reader of `Forwarded`
took the proxy for the client. The router now converts `X-Forwarded-For` into elements and repeats the proxy's scheme.
