# 1741: The monotonic clock gained about 5 ms at each resume

After 20 resumes, an app's monotonic clock was 100 to 113 ms ahead of its wall clock. Erlang derives its system time from that clock.

Two errors had the same sign, and each save kept them.

- A restore computed the offset from `CLOCK_MONOTONIC_COARSE`, so that the coarse clock could not go backwards. That added its lag.
- A save read the wall clock in the host, and then the monotonic clocks through calls that it injected with ptrace.

Both now read all clocks in the host, take the closest of three attempts, and apply the offsets of the time namespace. The coarse clock's lag is only a minimum for the time asleep, which a real sleep exceeds.

`TestMonotonicClocksDoNotDriftOverResumes` allows 2 ms in 20 resumes. With only the lag added back, it measured 105 ms.

Keeping an instance's first offset would be exact, even across a step of the wall clock, but works only within one boot of one host. Clones and sleep trials would have needed the present method as well.
