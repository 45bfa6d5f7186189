# 561: The exit status of every instance is logged

## How it showed

In one run of `TestHostsAtFullCPU`, a clone vanished without SIGTERM (entry 475). The host had omitted the status, because it was stopping the instance.

## Cause

Still unknown.

## Fix

The host logs `an instance exited` for every instance that ran and was not suspended, with the status, whether a stop was in progress, and whether that had a grace period. This is a means to find the cause, not a fix.

## Test

None; it did not recur in 18,347 stops at the time.

## Cost

One log line for each stop.
