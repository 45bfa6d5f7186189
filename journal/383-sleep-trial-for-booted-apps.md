# The trial of a long sleep for apps that boot

## Problem

Only an app without any other hazard reached the trial of journal 300. One with a connection or an unknown runtime was suspended
untested, and replayed up to 24 hours of a fixed-rate timer's ticks at each resume. So did a JVM that boots *because* of its
fixed-rate task: that hazard was only a string, and did not set `FailsAfterSleep`.

## Options

| Option | Result |
| --- | --- |
| Stop the clocks of a suspended instance | Not built. Expired entries would be served again |
| Detect the replay at a real resume | Not built. The replay has then had its effects, and looks like the work of the request |
| Save with the connections reset | Not built. Many apps exit at a reset, before their timers show anything |
| Suspend the deploy's instance, try a copy, resume it | Not built. It restores a single-use image twice |
| Write an image as a suspension does, but let the app run on | Chosen. It is the tested abort path, and needs no further boot |

A hazard that is found during the clone's checkpoint no longer ends that checkpoint, so its image serves the trial.
The trial's relay accepts every connection, discards its data and drops DNS queries.

A tick that sends a query then blocks, and the app looks idle. So the trial next resets the connections and observes again.
Only a replay counts in that phase, since an exit is a usual reaction to a reset. The JVM's heap search now continues
after another hazard, such as a `java.util.Random`, while a fixed-rate task may be live.

The compatibility suite resumed with `--suspend always`, which ignores the trial, and so could not have shown a false positive.
Its 13 services that boot now use `auto`. All are suspended, including HikariCP's. The added deploy time was not measured;
the trial of an idle app observes it for at least 160 ms.

## Still undetected

- A timer that a request starts after the deploy, also in a suspended clone. That needs a trial at a later suspension.
- A catch-up loop on the wall clock outside a JVM, or one that ends or backs off at its first failed query.
- An app that is equally busy without a sleep, or that the deploy cannot save within 5 s, and that is suspended later.

## Two tests that failed under load

`TestStartModeGivesCorrectAnswersOnEveryWake/slow_query`: the deploy canceled its probe for status 503 at the first outbound event,
which it attributed to the handler. An instance that waits only 250 ms for quiescence can still be making its boot's own traffic. The deploy then
missed the 503, and every wake answered "loading". The probe is now canceled only if instances wait for quiescence. A new subtest
with continuous traffic fails without that change. The original failure did not recur in 240 s of repetitions, so this cause is inferred.

`TestHostGainsNoHomeUntilItHasReplacedItsSnapshots` failed 2 of 6 runs: the host deletes the test's FIFO as a corrupt snapshot, which
raced with the test's own removal. With the rename of commit 1aab68c, 15 of 15 runs pass.
