# 528: A service worker's import got 307 after a deploy

A lead of the `connectors` tester. Against a test server, Chromium failed a registration when `importScripts()` or a module's `import` got 307.

## Cause

Only the worker's main script has the `Service-Worker` field, so its imports counted as a page's resources.

## Fix

A module's import has `Sec-Fetch-Dest: serviceworker`. `importScripts()` has no marker, and is recognized as a `no-cors` script whose `Referer` ends in `.js`, or that has no `Referer` and bypasses the cache, as at a first registration.

Under `no-referrer`, an update's import can still get 307. The installed worker then stays until the browser's next update check.

## Test

`TestImportOfAServiceWorkerIsNoPageLoad`

## Cost

The `importScripts()` of a dedicated worker looks the same, so on an old connection it reaches the old revision.
