# 893: A wake during a delivery got lagging clocks

It was open since [851](851-wake-during-a-delivery-has-lagging-clocks.md).

**Cause.** A wake aborted the save that follows a delivery, and took over an instance whose monotonic clocks omitted the sleep.

**Fix.** That save is not aborted. The wake waits for it and resumes the image, which counts the sleep.

**Open.** A job that arrives while the instance handles the close still misses the sleep (`TestJobDuringAShutdownSeesTheTimeAsleep`). The clocks of a running process cannot be moved.

**Test.** `TestWakeDuringADeliverySeesTheTimeAsleep`.

**Cost.** Such a wake waits for a save and a resume. If the save fails or takes over 2 s, the instance gets SIGTERM and a new one starts.
