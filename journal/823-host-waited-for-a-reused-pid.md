# 823: A host that returned from `dead` started nothing for 10 s

Noted in [317](317-violations-under-cpu-starvation.md). With 40 instances, a host was paused for 45 s on a machine whose 32,768 process IDs wrap quickly. In 8 of 12 runs, requests then waited for 10 s, and the first got `unavailable`. With one idle instance, it took 0.7 s.

## Cause

The survival timer had killed the slot parents. `slot.destroy` opened a pidfd by number and waited for its exit, but an unrelated process had that number by then. The new lease waits for the old pool's close. A goroutine dump showed the wait.

## Fix

A slot records its parent's start time, and waits only for a process that has it. In 6 runs, the longest wait was 0.7 s. Six of the failing runs above had a first version of the check, which read the wrong field.

## Test

`TestProcessThatReusesTheSlotParentsPIDIsNotAwaited`.

## Cost

One read of `/proc/PID/stat` when a slot is created, and one when it is destroyed.
