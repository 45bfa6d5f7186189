# 1748: Periodic timers keep their unread expirations

**Problem.** A tester armed timers with a period of 1 s, and read them 10.5 s later. After SIGSTOP and SIGCONT, both reported 10 expirations. After a sleep, the timerfd reported 9 and the POSIX timer 7.

**Cause.** The restore armed the timerfd with its overdue deadline, and `TFD_IOC_SET_TICKS` then overwrote the tick that had just been counted. Setting the ticks first does not help, because `timerfd_settime` clears them. A POSIX timer's pending signal was saved as the queue shows it, with an overrun of 0: the kernel fills that in only when a thread dequeues it.

**Fix.** The saved deadline is that of the first unread expiration. The restored timer expires at once, and the kernel counts the periods since then, so neither ticks nor the signal need restoring.

For a POSIX timer, the checkpoint must dequeue the signal to learn the count. A suspension may be aborted, so it then arms the app's own timer with that same past deadline, which raises the signal again with the same count.

**Limits, from reading.**

- A timer on a CPU clock, or one whose signal number is also pending from another source, keeps its pending signal without the overrun.
- An expiration between the dequeue and the next injected call is not counted.
- `timer_getoverrun` for a signal that the app took before the save returns 0, as it did before.
- A time namespace clamps a deadline that precedes the machine's boot. A clone of an older snapshot counts from that boot.

Tests: `TestPeriodicTimersKeepUnreadExpirationsAsAfterAPause`, `TestPeriodicTimerFileCountsExpirationsBeforeAndDuringASleep`.
