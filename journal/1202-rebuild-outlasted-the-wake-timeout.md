# 1202: A test required a rebuild within the wake timeout

**Found by** repeated runs on an overloaded machine: `TestDamagedSnapshotIsFetchedOrRebuilt` got `wake_timeout` in 3 of 5.

**Cause.** The test asserted speed. In one log, rejecting three copies took 3 s, the build's instance lived 4.8 s, and trial restores were running when the 10 s ended.

**Wrong guess.** The build's boot does not have background priority: only its trial restores do.

**Fix.** The last step repeats its request after `wake_timeout`, and fails on any other error. The product is unchanged: the rebuild continues after the refusal.
