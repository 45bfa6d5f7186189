# 473: One deadline, and no 502 for a short pause

## Problem

A refusal must come within 10 s of arrival. A pause of 2.5 s must not cause `host_lost`. Entry [470](470-the-suite-on-two-cores.md) met the second rule by waiting up to 15 s.

No rule in the router alone meets both. If the host has the request's bytes and goes silent at 9 s, it may have delivered them, or may do so before it reads a reset.
So the router must own that decision before the silence.

| Option | Verdict |
| --- | --- |
| Send bytes only after the final lease | Not built: a round trip in every wake |
| The host rejects at half the deadline, and the router acquires again without bytes | Not built: the request loses its slot and its position |
| **At an age of 1 s the host sends `HOLD`, and delivers only after the router's `CONFIRM`** | Chosen. Only a request that has waited 1 s pays the round trip |

An older request is never sent together with its `ACQUIRE`. So `host_lost` at a deadline of 10 s needs a host that has failed to send `HOLD` for 9 s.
A host that read the `ACQUIRE` late has a later deadline, so the router refuses a held request by itself, 250 ms after its own.

`TestShortHostPausesCutNothing` passed 3 of 3 runs on two cores in a CPU cgroup.

Not done: a held request could also fail over, or survive the end of its session. The simulator does not model the two frames.
