# 873: One 503 delays every boot of an app that polls (open)

**Found by** the `sleepers` tester, from the code, and reproduced with `python3 -m http.server`.

**Cause.** After a first response with status 503, boots wait 5 s, and then twice as long as the app last ran in that time ([638](638-request-before-a-loading-timer.md)). A periodic timer runs until the end.

**Not fixed.** Each alternative that was considered gives an app that does load on a timer its 503 again. None was built:

| Alternative | Drawback |
| --- | --- |
| Ignore periodic or brief activity | A timer that sets a flag looks like a tick |
| Let the delay expire | One 503 after each expiry |
| Drop the delay after a boot whose first response succeeds | That request may have had another path |

**Test.** `TestUnavailableStartStopsDelayingAnAppThatPolls`, marked as a known bug.
