# Real modification times

## Problem

Extracted files had times derived from hashes (journals 083 and 112). Those change with the content, but have no order, so
about half of all changed files became older. `TestRedeployedFileIsNewerThanACachedCopy` redeploys a page under
`python3 -m http.server` and revalidates it as a browser does. The first redeploy got 304 for changed content.
`make` and `.pyc` files depend on the same times; that was not reproduced.

## Options

Only the last was built, and none was timed.

| Option | Drawback |
| --- | --- |
| The time of the deploy for every file | No hard links, no order between files, and every shipped `.pyc` is stale |
| The time of the deploy for changed files | The tree depends on the service's history, and not only on the artifact |
| Real times, outside the snapshot's key | A restored process would see other times than it saw at boot |
| **Real times in the manifest** | A fresh checkout is a new artifact: one boot, and a full copy on each host |

Times are in the manifest only, so blobs keep their digests and are not uploaded again. A host used to download every file that
it could not link, which after a fresh checkout would be all of them. It now reads a verified blob from the previous artifact.

| Change, in `TestExtractionFromABaseEqualsAFullDownload` | Blobs downloaded before | After |
| --- | --- | --- |
| Time only | Not stored | 0 |
| Execute bit | 1 | 0 |
| First blob of a file with two | 2 | 1 |

Directories store no time, because an editor's swap file or an ignored `__pycache__` would change the digest. They get the newest file's.

## What remains

Times mean what they mean after `rsync -a`. A rollback makes files older. A build that sets one constant time hides a change of
equal size from an ETag of size and time, which the derived times did not.
