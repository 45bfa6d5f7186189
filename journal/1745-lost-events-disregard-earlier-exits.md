# 1745: A loss of process events disregards earlier exits

After an overflow of the connector's queue, the host reset each open close-delimited response of an app in which any process had ever ended ([934](934-lost-process-events.md)). One command during the boot sufficed.

A parent inherits the page faults of each child that it reaps. 50 ms after its head, a response now records those counts and the number of exits. It survives a loss if neither has changed. Shorter responses read nothing from `/proc`.

`SA_NOCLDWAIT` leaves no count, and `/proc` does not show it. A process with an ended child and a count of zero is assumed to use it, and its app's responses stay doubtful.

A response still fails if a process ends between that baseline and the loss's end, or if the loss precedes the baseline. The status of such a process is gone, and it may have been the writer.

The namespace's last process ID would be simpler evidence, but threads change it too. A socket filter for the events of threads would only make overflows rarer.

Test: `TestLostEventsCountOnlyIfAProcessMayHaveEnded`.
