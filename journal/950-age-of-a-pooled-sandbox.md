# 950: The checker counted a sandbox's time in the pool as an instance's age

Found by seed 9506 of `TestRandomFaults`, on a machine with a load average above 400.

## Symptom

"Instance of an idle service": a process of `lock-1` was 1m47s old. It was in one sample, and not in the one 5 s earlier.
The hosts' logs show that the service's first deploy was running its trials then, with instances that lived for under a second.

## Cause

An app's process has the start time of its sandbox, which the host starts in advance. The first deploys took over two minutes, so a sandbox had waited that long.
The checker allowed for this in the limit on a stop, but not in the limit of 60 s. The stop of a suspended instance in an old sandbox could fail a run in the same way.

## Fix

The age counts from the later of the start time and the last sample without the process. The app cannot have started before either, so no process that has run for 60 s passes.
`TestProcessAgeExcludesTheTimeOfItsSandboxInThePool` fails without the change, and still requires the violation at 61 s.
