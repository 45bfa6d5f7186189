# 472: A deploy held its app's lock

## Problem

On two cores, `TestRandomFaults` found an instance without requests that held a lock for 10 to 19 s ([470](470-the-suite-on-two-cores.md)).
Temporary timers in each step of a build showed two kinds of holders.

1. The first boot kept its connections through its checkpoint and both sleep trials, although it was usually killed afterwards.
2. The last boot was suspended even if a start was waiting, and then resumed only to receive SIGTERM.

The guess was a priority inversion. That was half right: yielding multiplied the time, but the lock was not needed for any of that work.

| On two cores, in a CPU cgroup | Longest wait for a build's instance |
| --- | --- |
| Before, seed 3 | 10.7 s in a run that failed; 21.5 s in one that the checker accepted |
| No yielding at all, seed 3 | 5.5 s |
| **The three changes below**, seed 3 three times and seed 2 | Under 2 s. For any instance, 4.1 s |

The changes were not measured separately.

- When the checkpoint has stopped the app, the relay closes the remote sides, and the app's sockets stay open for the image. The app is killed before the trials.
  An app with a connection and a readiness path therefore boots twice in a deploy. Closing both sides would have saved an app that is handling an error.
- Another start aborts the save of a build's instance with connections, which gets SIGTERM at once.
- A sandbox with an outbound connection never yields. Priority inheritance would be more exact, but the waiter may be on another host.

## Can other background work starve?

By reading: every yield ends with its `background.Pause`, which lasts at most 250 ms and two thirds of the time. So work takes at most three times as long.

| Work | Bound |
| --- | --- |
| Exit | Yields for a quarter of the shutdown timeout. The kill timer does not yield |
| Suspension | A wake's abort ends the yielding |
| Trial of a suspended instance | Canceled after 45 s |
| A deploy's boot | Had none, so a boot of 21 s could have missed a timeout of 60 s. It now yields for an eighth of the timeout |
| Download, extraction and verification for a wake | **Open:** they yield to other wakes, by that factor of three |
