# 767: A 5 KB manifest made a controller allocate 4 GB

The `deploys` tester uploaded 47 MiB of `{},` as a manifest's entries, which compress to 5 KB.

## Cause

`json.Unmarshal` allocated all entries before the limit on their number was checked. Nothing bounded the concurrent parses.

## Fix

Both lists are decoded element by element, and stop at the first invalid or excess one. That also covers a repeated key, and the hosts. A controller parses at most 48 MiB of manifests at a time, and a waiting call holds only the compressed form.

`UploadBlob` had the same mistake: each of a project's 32 uploads could expand to 48 MiB. Content above 4 MiB, which only a manifest has, is now decompressed by one call at a time.

## Test

`TestParseManifestRefusesElementsBeforeItAllocatesThem`

## Cost

A controller decompresses a manifest twice, and deploys with very large manifests wait for each other. Neither was measured.
