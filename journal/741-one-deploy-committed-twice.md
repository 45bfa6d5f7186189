# 741: One deploy committed twice

**Found by** a tester who followed a lead from reading the code. A paused controller held a deploy while the command failed over and succeeded. When the controller continued, it committed the old files over a later deploy.

**Cause.** The second controller lacked the upload and answered `aborted`. The client uploaded again and drew a new idempotency key, so the first key was still unused.

**Fix.** `DeployDirectory` scans the directory and draws the key once. Every attempt sends an equal request.

**Test.** `TestDeployTakesEffectOnceAcrossRepeatedUpload`.

**Cost.** A file that changes between the scan and a repeated upload fails the deploy.
