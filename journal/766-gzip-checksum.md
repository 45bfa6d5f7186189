# 766: A damaged archive was deployed

The `deploys` tester flipped one bit of a `.tar.gz`. `POST /v1/artifacts` accepted it, and the service served wrong bytes. A plain tar that ended between two members was deployed without its other files.

## Cause

The importer stopped at the tar end marker, and gzip checks its CRC only at the end of the stream. `archive/tar` reports a missing end marker as a normal end.

## Fix

The importer reads on to the gzip trailer, for at most 64 MiB, and requires the end marker. Draining a default `gzip.Reader` would refuse zeros after the gzip stream, which bsdtar writes to a pipe, so members are read one at a time.

## Tests

`TestImportTarRefusesDamagedArchives` flips a bit in every byte and truncates at every length. `TestImportTarAcceptsPaddingAndSeveralGzipMembers` has the valid forms.

## Cost

An archive from a program that never closes its tar writer is refused.
