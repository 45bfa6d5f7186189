# Three gaps in the trial of a long sleep

## A sleep looks like overload

`@fastify/under-pressure` with `maxEventLoopDelay: 1000` was cloned, and answered 503 to every request once its snapshot was old enough (6 of 6).
Its timer measures the time asleep as event loop delay.

| Option | Verdict |
| --- | --- |
| Hold the request until the 503 ends | Its next sample is 1 s later; the app boots in 0.2 s |
| Hide the time asleep | Breaks every expiry |
| **Probe in the deploy's trial; boot and never suspend if only the sleep causes 503** | Chosen. It costs a deploy one more restore |

The baseline had to change: the real seconds since the checkpoint can already count as overload, so its monotonic clocks now continue from the checkpoint.
under-pressure, with and without a database, and toobusy-js are now right. A monitor on only some routes, or with another status, is not detected.

## A replay that uses little CPU time

The branch for apps that are never idle (430) had no test, and was wrong. A fixed-rate loop of 1 ms with `time.sleep(max(0, remaining))` was cloned:
`sleep(0)` blocks briefly, so I attribute the miss to the threshold of 1 s of CPU time. The trial now compares context switches too. That app boots, and the
same loop with a fixed delay still clones. The test covers the comparison, not the app, whose counts depend on the machine's load.

## A process of an idle service

A suspended instance's trial waited until it was due, for up to an hour, and then for other trials. That broke the guarantee of no process 60 s after the idle timeout.

One trial costs 60 to 77 ms of CPU time (14 trials of Node, Python and Java; 50 to 67 ms in the host, including its unrelated work in that time, and 8 to 13 ms in
the sandbox). Its copy lives for about 185 ms.

| Option | Verdict |
| --- | --- |
| Run it early in every long sleep | Adds half of the budget of 150 ms to most cycles |
| **Run it only if it is due after 10 s, and cancel it after 45 s** | Chosen. A new timer can replay its ticks until a suspension at which the trial is due, at most an hour after the last trial |

A service that wakes less than once an hour pays for a trial in every cycle, as before.
