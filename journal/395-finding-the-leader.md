# A controller that could not find the leader

## Problem

In one run of `test/controllers`, a controller with an erased store logged "no controller in --controllers leads the store"
for two minutes. `TestAcknowledgedWritesSurviveKillsDuringRejoin` reproduced it in 1 of 11 runs with six rounds, and in 0 of 150 with one round.
The other two controllers were ready, so there was a leader.

A starting controller polled `--controllers` and its stored member list. `cirrus join` writes the controllers of that moment, and the list is
stored twice a second, so neither need name a controller that joined later. If that one led, nothing ever changed. A replaced
disk has no stored list, so there it takes only a `--controllers` without the leader. `TestEmptyDiskFindsLeaderThroughFollower` does that.

## Options

| Option | Verdict |
| --- | --- |
| Store the list at each change | Not built. It does not help an empty or old disk |
| Followers forward `AddLearner` and `PromoteLearner` | Not built. The checks of the disk also need the leader's status |
| **If no answer is from a leader, poll the members that the answers list** | Built. It costs nothing while a known controller leads |

## Wrong guesses

I first assumed that the quorum was lost, and read etcd 3.7.4 for a cause.

- Its replay does not pass applied membership changes to Raft, which looked like a restart with an old configuration. But the bootstrap builds the configuration from the database.
- It applies entries before it saves them, so a crash can leave a follower's database ahead of its log, which `dbcheck.Verify` takes for corruption.
  That was not the cause, and remains: such a controller needs a leader, or a log that starts at index 1. I did not reproduce it.

## A second state without recovery

`TestPowerLossWithOneDeadMachineRecovers` timed out once at a load average of 500. The controllers waited for the dead router, in both sets of an unfinished
change of the recorders. Two routers had become suspects just before the power loss, and a suspect left the set at once. Four recorders tolerate
one dead machine, and three or two tolerate none. A recorder now stays until it is fenced.

## Found on the way

- A checkpoint kills the app before `Suspend` calls `Stop`, so a suspended instance could report SIGKILL as a crash. A delay of 300 ms between the two reproduced it.
- Connect gives `EPIPE` and `ECONNRESET` the code `canceled`, on clients too. The client library now reports them as `unavailable`.
- Two readers of a corrupt blob both deleted its path, and the second could delete a good copy that had been stored and counted in between. I found this by reading.
  It does not explain the one timeout of `TestRedeployRestoresLostAndCorruptCopies`, which passed 60 times in a row before this change.
