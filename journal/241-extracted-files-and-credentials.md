# Verifying extracted files and credentials

## Extracted artifacts

A host verified blobs while it extracted them, and never again. A flipped bit survived restarts and redeploys, and
the next snapshot carried it to healthy replicas.

| Option | Verdict |
| --- | --- |
| Verify at each wake | No: 12,801 entries with 121 MiB take 135 to 197 ms from the page cache (load average 160) |
| fs-verity | Not built. It would check each read, but needs a feature of the file system, and repair is needed anyway |
| Extract again and exchange the directory | Not built. Running instances keep the old lower directory, and other revisions keep the hard link |
| Verify at first use, deploy, build and in a scrub; repair in place | Kept |

The manifest is the checksum. The host stores a copy, which its digest verifies, so only a repair needs a controller.
A wake pays one map lookup, and a dormant artifact an 8-byte key. A replica that prefetched the artifact
verifies it once more during the deploy, which adds the time above.

The scrub idles 1,000 times as long as it works. I first planned 100, and chose 1,000 because its reads make dormant files
resident, which also flatters a benchmark of cold wakes. At the rate above, 30 GB take about 12 hours (extrapolated).

Two scenario tests broke: they injected a restore fault as a new file in the extracted artifact, and the
scrub removed it. They now set an extended attribute.

## Credentials

The data key is derived from the bytes of `ca.key`, so corruption that the parser accepts would seal secrets with
another key. These files cannot be fetched again, since the node needs them to connect. They cannot have a header
either: etcd and operators read them, and replacing `admin-token` is the documented way to rotate it.

Each has a spare copy with a checksum. The hard part is which of two different copies is right:

| Rule | Flaw |
| --- | --- |
| The spare always wins | A leaked token silently survives its rotation |
| The newer file wins | Misses corruption that a program wrote |
| Validate the signature | A token has none |
| Binary content, a truncation or very few changed bytes is corruption (kept) | A token that is edited in one character is restored, with a warning |
