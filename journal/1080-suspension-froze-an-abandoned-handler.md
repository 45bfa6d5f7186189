# 1080: A suspension froze a handler whose client had disconnected

**Found by** the `reservations` tester. A Node handler reported a debit, waited 6 s and reported a credit. Its client disconnected after 1 s.
After 60 s the instance was suspended, and the credit arrived only with the next request. The last release sent SIGTERM, and the app finished the handler.

**Cause.** The first fix of [1050](1050-disconnect-prevented-suspension.md) suspended an instance that had closed the abandoned connection.
Node closes it while the handler still runs, and a pending timer does not make an instance busy.

**Fix.** The host cannot know whether an abandoned handler has ended, so the instance gets SIGTERM again. The count of unanswered wakes is gone.

**Unchanged.** As in the last release, an instance is suspended if it sends a response head after the disconnect, or if it has responded in this wake
and the client waited less than 100 ms. Such a handler sleeps like any background task.

**Test.** `TestSuspensionAfterAnUnansweredRequest`.

**Cost.** One abandoned long poll stops a healthy instance, as in the last release.
