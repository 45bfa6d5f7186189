# 952: A second load replaced a verified snapshot, and lost its failed restore

Found by `TestHungOverlappedRestoreIsKilledAndNotOverlappedAgain`, in a run of the suite without root on six shared cores.

## Symptom

After a hung restore, the next one was overlapped with its request too. That request could have hung for a second time.

## Cause

The store's entry for a snapshot records that its last restore failed. A prefetch and a wake acquire a new snapshot at the same time, and either could discard the other's entry:

- A caller that found no entry started its load after the other's had ended, and replaced the result.
- A caller whose `stat` preceded the file's creation took the entry for outdated.

Each also repeated the verification. Both were found by reading, after the failing decision had named the second instance. It was not measured which of them occurred.

## Fix

Only `load`, of which one runs at a time for a key, discards an outdated entry. It first checks whether the entry is current.

Eight copies of the test on two cores failed 6 times in 50 s before, and never in 150 s after. `TestLateLoadKeepsTheVerifiedEntry` fails without the change.

## Cost

Each load of a snapshot first repeats the check of its entry. Speed was not measured.
