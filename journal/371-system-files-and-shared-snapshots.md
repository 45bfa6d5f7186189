# 371: A sharing redeploy notices system files

With `--share-snapshot`, a redeploy found the old snapshot by its key, whatever had changed in `/usr`.

| Option | Result |
| --- | --- |
| Every redeploy boots into its own scope | Not built: redeploying 20,000 copies would store 20,000 snapshots |
| A fingerprint of the system files in the key | Not built: hosts differ, so each would have its own snapshot |
| The time of the package database | Not built: misses `pip`, `npm -g` and edits |
| **Compare the newest `ctime` with the snapshot's time** | Chosen |

If a file is newer, the revision moves to the next generation of the project's scope, and the check repeats. So the first redeploy
boots and the others share its result. `find` took 8 s for this machine's `/usr`, with 2.5 s of CPU, at a load average above 100. That is
slower than most boots. The scan is therefore parallel, is shared by concurrent deploys, and is skipped for a first deploy, which
still accepts an older boot. A file that changes during the boot itself is missed.
