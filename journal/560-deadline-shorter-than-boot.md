# 560: A deadline shorter than the boot gave `wake_timeout`

## How it showed

A tester saw it, against the documented rule that a boot and `--queue-timeout` extend the wait.

## Cause

The deadline limited the sum of the waits, and also ran during them.

## Fix

The deadline replaces only the 10 s. The wait for a boot or in the queue counts against neither it nor the request's duration.

Two observations of the same tester are unchanged. A cap that is lowered below a silent standby's grant gives 429, because those slots may all be in use. Under load a standby has at most a third of the unused slots, since a request below the cap must not be refused for the sake of a reserve.

## Test

`TestBootDoesNotCountAgainstTheDeadline`.

## Cost

A request can last its deadline plus those waits.
