# 1822: The memory and time of a large image's deploy

## Problem

A deploy of 2 GiB should need under 256 MiB in the client and in each node. The redeploy of 1 GiB with one small new
layer should take 2 s plus the boot, and 100 services on one base should cost one copy.

`bench/images` ran three controllers, three hosts and the client on eight vCPUs of a machine whose load average was 60 to
250. Its images have this machine's `/usr/lib`. Each row below is one run, so the figures vary by about 40 MiB.

## Memory

Peak resident MiB, with the executable's pages, up to the end of the first deploy of 2,048 MiB in 5,122 entries. After
two small deploys the controllers had peaked at 95 to 146, and the hosts at 130 to 153.

| Change, cumulative | Client | Controllers | Hosts |
| --- | --- | --- | --- |
| Streaming, with the transfer code of directories | 284 | 232–440 | 309–339 |
| Verify into pooled buffers; four encoders with less history; 12 MiB of blobs in an extraction | 230 | 290–398 | 222–253 |
| Four verifications, and four blobs in a copy between controllers | 221 | 232–297 | 213–232 |
| 8 MiB of blobs in an extraction | 234 | 242–277 | 205–220 |

Nothing grew with the image's bytes. The memory was blobs in flight: 4 MiB each, as a file, a message and decoded, and doubled by
the garbage collector. The guess that decoding was most of a controller's share was wrong. A heap profile after the
second row showed 62 MB of files and 29 MB of messages on the sender, and 51 MB of receive buffers on a peer.

The controller that receives the upload still exceeds the target, since it serves both peers and a host or more at once.
Hosts that fetch from each other would remove that.

The number of entries does count. With 480,000 files of 4 KiB, near the limit, a host peaked at 499 MiB, the client at 367
and a single controller at 233; with 200,000 of 10 KiB, at 261, 214 and 172. Dropping one parse of each manifest, the map of
link counts and the growth of the index's buffers left 484 MiB, so only the first was kept. What remains is presumably a
decoded manifest beside the merged tree, which a streaming decoder and a more compact tree would shrink.

## Redeploy

With 965 MiB in 18,399 entries, five redeploys with a new layer of 1 MiB took 3.7 to 4.5 s, against 0.6 s for the same
app as a directory. Two further runs took 4.6 to 6.4 s and, at a load average of 14 to 76, 2.4 to 3.5 s.
With 2,048 MiB it took 5.3 to 7.0 s. The client reads
only the new layer, and a host only the manifests. But `Persist` reads every blob on each controller, to count intact
copies before it acknowledges, and here three controllers shared the CPUs.

Skipping that for a layer with a durable record would make the time independent of the size. It would also acknowledge
a revision whose only copies have rotted, at the one moment at which the client could upload them again. The check stays
until verification is incremental.

## One copy

After 100 projects had each deployed the base of 965 MiB with 1 MiB of their own, a host had 960 MiB for the base and
1.3 MiB for its tree, as after the first project. Each project added 1,036 KiB for its layer and manifest, and 8 KiB
for its tree. The page cache was not measured here.
