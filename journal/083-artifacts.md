# 083: Artifact format and garbage collection

## Format

A redeploy should upload only what changed, for 20,000 small files as for one of 500 MB.

| Option | 20,000 files | One file changes |
| --- | --- | --- |
| One archive | 1 upload | Everything again |
| One blob for each file | 20,000 uploads, and 40,000 fsyncs on each controller | That file |
| Rolling hash over an archive | Few blobs, but one serial pass over all bytes | About a blob |
| **Concatenated contents, cut by a hash of the path** | 129 blobs (measured; 120 MB) | About a blob |

Only the last was built. Its boundaries follow from the listing alone, so reading and hashing are parallel. It loses to a rolling hash when bytes are inserted into one large file, which is cut at fixed 4 MiB offsets.

First measurements, single runs on a shared machine (32 cores, load average about 80):

| Case | Time |
| --- | --- |
| 20,000 files: scan and hash; extract | 0.21 s; 0.54 s |
| 500 MiB of random bytes: upload; copy to a majority; 3 hosts | 1.3 s; 2.4 s; 8.2 s |
| The same with 97 bytes changed: scan; upload and copy; 3 hosts | 0.7 s; 0.04 s; 6.3 s |
| Change of a setting | 0.06 s |

At that commit (ef57b50) the hosts dominated a redeploy, because each downloaded every blob again.

Extracted files first had one constant modification time, so that a restored process sees the same files on every host. But static file servers compute an ETag from size and time, and would answer 304 for a changed file of equal size. The time was then derived from the artifact's digest; journal 112 changes that.

## Collection that cannot race a deploy

A grace period alone fails when a boot or a pause outlasts it. Here the period only avoids repeated uploads, and two orderings give the safety:

- **Records.** The collector marks an unreferenced artifact record in one transaction and deletes it in a later one, if it is unchanged and still unreferenced. A deploy's commit is conditional on that record and clears the mark. Deploys of an unmarked artifact only read it, so they do not conflict with each other; a reference count in the record would serialize them.
- **Files.** A deploy writes the record before it counts any copy. A sweep notes every blob that is counted from before it reads the records until it ends. So it sees either the record or the use.

`TestDeployDoesNotCommitCollectedArtifact` holds a boot until the artifact is gone, and fails when the condition is removed.

S3 has no lock that could order a sweep on one controller with a deploy on another, and a lock in etcd would need a timeout, which a paused sweeper outlives. So objects are never shared: each artifact record has a random storage ID and its own server-side copy of each blob. Uploads stay incremental, and storage is not deduplicated. Tested against SeaweedFS 4.18 only.
