# 1820: How an image is stored and merged

## Problem

An app ran on its host's `/usr`. Ten of 21 real apps needed relocated packages, a tenant could not add one library, and
an upgrade of a host invalidated its snapshots. Images remove all three, but they are 200 MB to 1 GB each, mostly a
shared base, and a wake must not pay for that size.

## Which file system

A prototype timed a mount and a workload in a Node image of 267 MB. "Wake" reads the 15 MB of file pages that a restored
Node had mapped. "Boot" requires Express. "New" is an unused image on a cached base, and "disk" evicts the backing files.
Medians in ms of 15 samples (5 from disk), on eight cores with a load average of 57 to 467, so only a column compares.

| Lower layers | Wake: warm / new / disk | Boot |
| --- | --- | --- |
| Extracted on ext4 | 3.0 / 3.1 / 18 | 341 / 355 / 509 |
| erofs, flat | 3.4 / 15 / 115 | 343 / 394 / 544 |
| erofs for metadata only, like composefs | 2.9 / 3.3 / 25 | 341 / 350 / 569 |
| FUSE, one merged tree | 3.8 / 9.6 / 65 | 352 / 455 / 887 |
| **FUSE, a base and one private tree** | 3.8 / 11 / 64 | 349 / 347 / 942 |
| FUSE, a base and five layers | 4.2 / 32 / 106 | 332 / 508 / 1,030 |

The kernel's file systems are faster when cold, but verified nothing: the kernel lacked fs-verity, and erofs refused a
user namespace. Each cold FUSE layer costs about 5 ms, so layers are merged.

The prototype's wakes through the router (25 samples, 9 from disk) decided against a single tree:

| The image's runtime is | Image | Directory, with `/usr` cached |
| --- | --- | --- |
| Cached | 22.2 | 22.0 |
| Cached, but under new directory inodes | 29.3 | 19.5 |
| Not shared, with its backing files cached | 37.0 | 18.4 |
| On disk | 58.2 | 20.1 |

FUSE can share a file's inode between trees, but not a directory's. So the base is a tree of its own, and the private
tree is its difference from the whole image, with opaque directories expanded into whiteouts.

## What a layer is

| Option | Result |
| --- | --- |
| Flatten the image in the client, as the prototype did | Every deploy reads every layer, and nothing is shared |
| Resolve each layer to a tree | `lib/x` means something else if a lower layer makes `lib` a link. The layer would depend on its parents, and a DiffID would not identify it |
| Keep the archive's entries in order, and resolve on the host | Chosen. An invalid combination, such as a link loop, is found only by the host, before the boot |

Applying a layer's whiteouts in a first pass looks equal to the specification's rule that they affect only lower layers.
It is not. A layer that replaces the link `c -> a` by an opaque directory would empty `a`. The merge is therefore
sequential, and marks each name with the layer that wrote it.

The merge agreed with `umoci` on 25 fixed cases and 25 random stacks of four layers at the first run. It differs in one
respect: a directory that no layer lists gets the time 0 and not the current one, since all hosts must agree.

JSON replaces bytes that are not UTF-8, and directory uploads refuse such names. A user cannot rename a file in someone
else's base, so layers percent-encode them.

## What a host stores

The first plan extracted each layer as a tree. A host stores one file for each blob instead, named by its digest:

- All reads pass FUSE anyway, and owners and modes come from the manifest. No path or link of an image reaches the disk.
- A layer of 20,000 files is a few hundred, and extraction, checksums, scrubbing and repair needed no change: they see a
  manifest whose entries are the blobs.
- A changed layer hard-links the blobs that it shares with its predecessor.
- A peer can serve a blob as it is, and a lazy fetch can treat a missing one as corrupt. In the prototype a wake needed
  49 MB of the Node image's blobs and a boot 87 MB, so that would save a factor of three to five.

The cost is that a host without FUSE cannot hard-link a root, and refuses images.

A tree is a table that needs no parsing, because decoding the manifests would be on the path of each cold wake, and
keeping them decoded would give a dormant service memory. A cache of 32 MiB holds the tables in use.

## Limits of a merge

The limit on entries does not bound a merge. One entry can imply 2,000 parents, and each can pass through 40 links of
2,000 elements. The merge also counts the parents that it creates, the bytes of names, and its lookups.
