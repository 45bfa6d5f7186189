# 519: Page loads were misjudged without `Referer` or without TLS

The `edge` tester found two cases with Chromium. Under `no-referrer`, a new page's script came from the old revision. On plain HTTP, `fetch()` got 307.

## Cause

A resource was recognized only by `Referer`, and `fetch()` only by `Sec-Fetch-Dest`, which insecure origins do not get.

## Fix

`Sec-Fetch-Site: same-origin` also marks a resource.

The second case stays open. On plain HTTP, Chromium 156 sent byte-identical requests for `<script src="/same">` and `fetch("/same", { redirect: "error" })`. The first must reach the new revision and the second the old one, so no rule on the request is right for both.

Two other treatments of such a request (`Accept: */*` without `Sec-Fetch-Dest`) were built and run with Chromium:

| Treatment | A new page's script on an old connection | The old page's `fetch()` |
| --- | --- | --- |
| 307 (kept) | Loads | Fails with `redirect: "error"` |
| Send it to the old revision | Fails | Old revision |
| Send it to the current revision, without a redirect | Loads | New revision |

The second breaks ordinary pages. The third breaks the promise that a connection stays on its revision, and hides that from a caller who has refused redirects.

## Test

`TestIsPageLoad`; `TestFetchOnAnInsecureOriginIsNoPageLoad` is expected to fail.

## Cost

None.
