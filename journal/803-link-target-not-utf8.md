# 803: A link's target that was not UTF-8 changed in the upload

Found by `FuzzImportTarStaysInsideDirectory` after 587 s. `ImportTar` accepted an archive whose manifest could not be read back.

## Cause

Only paths had to be UTF-8. The manifest is JSON, which replaced each invalid byte of a target with three others. A short target then silently named another file, and a long one exceeded the length limit.

## Fix

Such a link is refused, in an archive and in a directory. Stored manifests still open, since their targets have already been replaced.

Test: `TestLinkTargetThatIsNotUTF8IsRefused`, and a seed of the fuzzer.

## Cost

None.
