# 526: A held request got 502 although no instance had it

Entry 473 left this undone. A request that had waited over 1 s for a wake got `host_lost` when its host died, and `unavailable` at its deadline when the host paused.

## Cause

The router treated every request whose bytes it had sent as possibly delivered. But between `HOLD` and `CONFIRM` the host delivers nothing.

## Fix

A held request goes to another host when its session ends, or after 2 s of silence. The 100 ms of an unsent request would discard a wake at each stall of a loaded host.

A request in its first second is not held, and still gets 502.

## Test

`TestHeldRequestFailsOverWhenItsSessionEnds`, `TestHeldRequestFailsOverFromASilentHostAndIsDeliveredOnce`. `TestConfirmedRequestIsNotRepeatedWhenItsSessionEnds` guards the ban on replays.

## Cost

A pause of a host for over 2 s can start a second wake on another replica.
