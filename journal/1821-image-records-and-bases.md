# 1821: Records of layers, bases, and the upgrade to images

## Problem

The controllers keep an artifact while a revision names it. An image's layers belong to many revisions, a base's to many
projects, and a controller of the previous release knows neither.

## References

| Option | Result |
| --- | --- |
| One record for the image, with all blobs | Safe under an old collector. But the bucket copies every blob for each record, and the quota would count a base for each revision |
| Each revision lists its layers | Ten revisions of ten layers add 6.4 KB to a service's record, which every replica holds in memory |
| A record for each layer, and the image's record lists them | Chosen. Layers are collected one retention period later than their image |

The layer's record has its DiffID, so the index that lets a client skip a layer is derived, and a backup restores it.
The cluster cannot check a DiffID, because it does not keep the archive's exact bytes. A wrong claim affects only the
claimant's project, and only an admin's upload enters a base.

## The rolling upgrade

An old leader sees no reference to a layer's record, deletes it, and then sweeps its objects from the bucket. An old
host fails to parse the manifest, which is no wrong answer, but as a service's home it would fail an acknowledged deploy.

| Option | Result |
| --- | --- |
| Compare the nodes' version strings | Two development builds are both `(devel)` |
| Keep layers in a table and a prefix that old controllers ignore | A second collector, and old hosts remain |
| Raise the store's format version once all nodes are new | Ends downgrades for clusters that use no image |
| Raise it in the transaction of the first image | Chosen. Old controllers already refuse to start on another version |

Hosts report their version when they renew. An old controller drops the field when it writes a host's record, so a
renewal now also corrects it. A silent controller could be an old one behind a partition, so the first image needs an
answer from each. `--port` passes the same check, because an old host would ignore it.

The test first waited for the refused host to log the cause. An old host logs nothing for a refused renewal, so the
controller does.

## Bases

Sharing every equal layer would let a project learn, from the time or the bytes of an upload, what another has deployed.
So only the operator's layers are shared. The first plan matched the base whose layers are the longest prefix of the
image's. Matching single layers is simpler and shares more: an image on plain Debian uses the first layer of a Node base.
The leading published layers form the base tree, whose name is their list.

## What a deploy inherits

A directory's command would replace the `CMD` of the service's first image, so it is dropped there. In the other
direction, a forgotten `--image` would move an app to the host's runtime without an error. A message seemed too weak for
that, and the deploy is refused without `--no-image`.

A registry's errors and credentials stay on the client. A controller that pulled would need tenants' passwords, and
would send requests to any address that a tenant names.
