# 210: The death delay across changes of leader

## Problem

On 721 machines, 102 hosts lost power and were declared dead after 110 s, not 38 s. The controllers' logs give the cause. Times count from the start of the load.

| Time, s | Event |
| --- | --- |
| 59 to 69 | The hosts, a router and the leader lose power |
| 72, 78 | The second leader marks the hosts suspect, then fenced. They are due to be dead at 107 |
| 104 to 135 | One of the two remaining controllers is cut off, so nothing can be written |
| 170.8 | The third leader marks them dead: one death delay (34.75 s) after 136 |

The evidence has two parts: witnesses did not answer the host, and the store did not renew it. The witnesses' part already outlived a leader.
The store's part began when the current leader first saw the record, because store revisions have no time.

## Options

| Option | Result |
| --- | --- |
| Use the witnesses' silence alone | Unsafe: a host that controllers renew never calls a witness |
| Store the wall-clock time of the suspicion | Adds an assumption that nothing else needs |
| The leader stores the elapsed time periodically | Writes for each failed host, and the time without a majority is lost |
| Followers note when they saw the record | Lost when the controller restarts |
| **Witnesses report how long ago they first saw the suspicion** | Chosen: one duration in an existing reply |

A witness sees a suspect revision only after its commit, and any later renewal changes the record, which fails the leader's compare-and-swap.
So one witness's word suffices. An older router reports zero, which gives the previous behavior.

The fence delay still restarts. After an outage of the controllers, a suspect host that is alive should get time to renew, since a fence moves its homes.

## Checks

All are simulated (`internal/membership`). With the timeline above, the host is dead within 1 s of the controllers' return; before, that test failed. On the 721 machines
that would be about 76 s, of which the partition is the excess over 38 s. With a new leader every 10 s, the host is dead within 46 s; before, each change restarted the wait.
`TestRandomFaults` passes 3,000 seeds. A witness that keeps the time of an earlier suspicion fails `TestEarlierSuspicionDoesNotShortenTheDeathDelay`.

## The failed router

I expected that a `dead` router could be left out of the count of open slots. It cannot: a router serves from its stored table without any controller, so a silent or deregistered
one may be forwarding requests. A lease for routers would allow it, and would stop them in the partitions that they now survive. Only an operator's removal says that a router is gone.

The count did resume after a removal, but too early. A paused host still runs the removed router's requests, and their slots were freed: the simulation exceeded the reported bound
8 s after the pause. Now the leader waits for the lifetime of a lost request (46 s) and then marks the router's record, so that later leaders need not wait again.
A new router that takes the name in that time counts as restarted.
