# 559: A lower cap during a zone's failure stopped the service

## How it showed

The `history` tester powered off a home and a router, and then lowered a cap from 1,000 to 999, or deleted a service and deployed it again. Both refused everything until the home was dead.

## Cause

While the old home's requests are unknown, the new home may use only the survivors' slots, and a new cap version voided those. A re-created service kept the deleted one's `create_revision`, so it also waited for a host that was fenced before it existed.

## Fix

The record has the cap and its version before the last reduction. A grant, and a home's recovered slots, shrink by that reduction instead of becoming zero: all other hosts together have at most the old cap minus those slots. Doing it in each gate also covers a change that arrives before the takeover. If the versions are not consecutive, or an older controller has left the fields stale, the slots are void as before. A re-created service gets a new `create_revision`.

A reduction by more than the survivors' slots still leaves none. No design can avoid that, since the old home may have the whole new cap in use.

## Test

`TestCapChangeWhileTheOldHomesRequestsAreUnknown`, `TestRecordTellsHostsWhichEarlierSlotsRemainValid`. The simulator now models both fields and re-creation, and passed 100,000 new seeds from 5,000,000, and its mutations.

## Cost

Two optional fields in the service's record.
