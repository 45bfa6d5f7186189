# 228: Concurrent deploys share one verification

Each deploy counts verified copies of its artifact, which decompresses and hashes every blob. With many deploys of one artifact, that
was 72% of a controller's profile, and a two-core controller managed 40 to 50 deploys/s.

| Option | Verdict |
| --- | --- |
| Trust the record that says the artifact is durable | Rejected: disks can fail or be replaced after it was written |
| Remember a verification for some time | Not tried: it adds a constant, and a period in which lost copies go unnoticed |
| Share a verification that is in progress | Chosen. Only a success is shared, since a failure can precede the caller's own upload |

The gain is unmeasured, and deploys of distinct artifacts gain nothing. A deploy that joins a verification waits for its end even if its own
client has left.
