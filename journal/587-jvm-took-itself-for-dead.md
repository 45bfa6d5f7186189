# 587: A restored JVM said that its own process was dead

The `known` tester found it: after a clone, `ProcessHandle.current()` was not alive, had no command, and differed from `ProcessHandle.of(pid)`. A resumed JVM had the same bug.

## Cause

The JDK stores the start time from `/proc/self/stat`, and compares it later. The kernel cannot set a start time, and a time namespace cannot keep both it and the time asleep.

## Fix

Every checkpoint, also that of a suspension, sets the stored time to 0, which the JDK takes to match any. `info` compares strictly, so a JVM that has the handle and a loaded class that calls `info` is neither cloned nor suspended.
The first attempt patched a field `selfHandle`, which does not exist; the field is `current`.

## Test

`TestRestoredJVMRecognizesItsOwnProcess` and `TestAppThatComparesProcessTimesIsNotRestored`

## Cost

Each suspension of a JVM reads its list of classes once more. A JVM with a loaded class that calls `info` boots at every wake, even if the call never runs.

## Still open

A class that loads after the restore gets an empty `info`, which `TestClassLoadedAfterARestoreReadsProcessInfo` shows. The new start time exists only after the restore, and patches are constants. A JVM with ZGC or Shenandoah gets no patch.

A prototype reported a hazard for every JVM that has the handle. That closed the gap, but `TestRestoredJVMRecognizesItsOwnProcess` failed: an app that never calls `info` could no longer be saved. Writing the start time after the restore was not built, since it needs a new kind of patch that the restore computes.
