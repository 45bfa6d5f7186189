# Failure scenarios as end-to-end tests

`test/scenarios` runs kinds of failure that were reported against other platforms. Most had unit tests with
scripted neighbors. On real clusters, nine of its ten scenarios needed no change to the product.

## Hung restores had no effective back-off

With an after-restore hook that hangs, every request waited for the whole wake timeout of 10 s, for all 2 minutes
of the test. The gate did back off, by 100, 200 and 400 ms, but each attempt took 30 s, and it refused
nothing while any restore was in progress. The unit test had checked only the first timeout.

| Option | Result |
| --- | --- |
| Cancel restores sooner | Not built: a download or rebuild may need the 30 s |
| Back off for as long as the failed restore took, up to 5 s | Kept, but alone it covers 5 s of every 37 |
| After two failures in a row, refuse the waiters once a restore is slow (2 s), and let it continue | Kept: its success ends the refusals |

Each replica learns this separately, because `restore_failed` sends the router to the next one. So prompt
refusals begin after about 32 s for each replica.

## Making restores fail

A deploy verifies a restore, so an app that always fails is never deployed. A failure that starts at a
fixed time would race with the deploy on a slow machine. The test instead writes a file into the hosts' copies of
the artifact, and the hook reads it.

## Counting stray goroutines

`go_goroutines` alone needs a tolerance, because nodes connect to each other on first use, and that would hide
a leak in a test with few requests. `harness.CheckLeaksAtEnd` therefore also groups the goroutine profile by
the outermost function of this module, and allows no growth there. Its first failures were not leaks:
hosts keep a reserve of sandboxes, of three goroutines each, that grows with their services. The check now
requires zero leases first, then deletes the services, then counts. A deliberate leak of one goroutine per
instance failed a test that starts one instance, and the message named the function.

## Wrong guesses in the tests

- "The next request reuses the app connection." In 2 minutes that did not happen five times, since each
  event loop has its own connections and the requests came through different routers. The test now uses one loop,
  and proves the reuse with a metric.
- An app that waits for a confirmation after the last byte of a body with `Content-Length` deadlocks: the
  response is complete, so the confirmation is sent on the same connection.

## A timeout that killed a serving instance

The fault suite found that a host pause of 2.5 s cut streams. An overlapped restore (journal 072) had a
context deadline of 2 s, which could fire when the app already ran but its report was unread. Now the timer calls
`AbortRestore`, which the driver orders against the release of the app's threads.
