# 557: Only the home could unpin a revision that was gone

## How it showed

The `history` tester cut the router off from the home. A connection that predated a delete and a new deploy got `unavailable` after 10 s.

## Cause

Other hosts turned `service_not_found` into `unavailable` before they considered the pin.

## Fix

Any host whose record has a higher revision and lacks the pinned one tells the router to drop the pin. Numbers are never reused, so that needs no authority.

## Test

`TestAnyReplicaUnpinsARevisionThatIsGone`.

## Cost

None.
