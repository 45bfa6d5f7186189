# 601: An upgraded jar made every wake answer 500

Found by the `leads` tester. After a jar in `/usr` was replaced, clones and resumed instances threw `NoClassDefFoundError`.

## Cause

Only mapped system files were checked for a change. The JVM read the new file at the offsets of the old one.

## Fix

Open regular files are checked like mapped ones.

Test: `TestChangedOpenSystemFileMakesTheImageIncompatible`.

## Cost

One `fstat` for each such descriptor in a restore.
