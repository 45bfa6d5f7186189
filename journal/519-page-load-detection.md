# 519: Page loads were misjudged without `Referer` or without TLS

The `edge` tester found two cases with Chromium. Under `no-referrer`, a new page's script came from the old revision. On plain HTTP, `fetch()` got 307.

## Cause

A resource was recognized only by `Referer`, and `fetch()` only by `Sec-Fetch-Dest`, which insecure origins do not get.

## Fix

`Sec-Fetch-Site: same-origin` also marks a resource.

The second case stays open. Without `Sec-Fetch-*`, a script and a `fetch()` send the same fields, so one of them must be misjudged. A default `fetch()` follows the redirect, whereas a script from the old revision breaks the page.

## Test

`TestIsPageLoad`; `TestFetchOnAnInsecureOriginIsNoPageLoad` is expected to fail.

## Cost

None.
