# 1612: A removed host lost its last usage beside a silent controller

**Found by** the `meters` tester. With one of three controllers paused, the removal of two hosts lost 20 to 60 of 80 requests from `cirrus usage`, and took 42 s instead of 1 s.

**Cause.** The last report and the deregistration shared a timeout of 3 s, but a call tries the next controller only after 4 s. So the report never failed over, and the deregistration began with an expired context. A removed host never restarts to send what it has saved.

**Fix.** Only the deregistration has that timeout. The report must come first, since the removal revokes the host's certificate.

**Test.** `TestStoppingHostsReportUsageBesideAPausedController`. Without the fix it failed in three of four runs, because hosts choose their controller at random.

**Cost.** A graceful stop takes up to 4 s longer for each silent controller. A second signal still ends it.
