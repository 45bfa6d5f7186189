# 951: A restored connection canceled the probe for an app that is still loading

Found by `TestStartModeGivesCorrectAnswersOnEveryWake/timer_and_connection`, in a run of the suite without root on six shared cores.

## Symptom

The app connects to its database, and then answers 503 for 3 s. A wake passed its request on at once, so the client got that 503.

## Cause

A build finds such an app by sending a request to an isolated copy. It cancels the request at the copy's first egress event, because a handler that uses a connection gets no reply there.
The restore of the copy opens its connections again. The proxy recorded each as connected when its own `accept` returned, which on a busy host is after the restore.
The probe took that event for the handler's, and the boot plan had no path to wait for.

The first guess was that the build had outlasted the 3 s. The log showed that the probed boot had lived for 620 ms.

## Fix

An isolated connection is recorded as connected before the proxy approves its SYN, so before the restore can end.

| Builds of that app, 16 at a time on two cores | Wakes that answered 503 |
| --- | --- |
| Before | 23 of 80 |
| After | 0 of 96 |

`TestIsolatedConnectionHasNoEventAfterItsHandshake` fails without the change.

## Cost

None by the code: the same event is recorded earlier. Speed was not measured.
