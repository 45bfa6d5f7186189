# 768: The tar importer retained every PAX header

The `deploys` tester took a controller above 2 GiB with a 2.7 MB archive of empty files, each with a PAX comment of 1 MB.

## Cause

`archive/tar` returns a name as a substring of the header, and the importer stored it. Also, the size of the list of files was checked only after the whole list was encoded.

## Fix

Paths and link targets are copied. Each entry's encoded size is charged against the limit of 48 MiB as it is added. The length of the path would not do, because JSON needs six bytes for some characters. Large manifests are encoded one at a time.

## Tests

`TestImportTarDoesNotRetainPAXHeaders`, `TestImportTarStopsOnceTheListOfFilesIsTooLarge`

## Cost

Each entry of an archive is encoded twice.
