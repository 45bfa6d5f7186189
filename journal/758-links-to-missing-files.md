# 758: Links to files that an instance lacks were deployed

**Found by** a tester. A symbolic link to an excluded file, or to any file in `/etc`, deployed without an error and dangled in the instance.

**Cause.** The check took all of `/etc` for supplied, and every file under the app's directory for uploaded.

**Fix.** The check and the sandbox share one list of supplied paths. A link to a file that is excluded by itself fails the deploy.

A link into an excluded directory is still accepted. npm and pnpm link every package of a workspace, including those that a deploy leaves out, and apps create directories such as `storage/` at run time.

**Tests.** `TestScanRefusesLinkToExcludedFile`, `TestScanKeepsRewritesOrRefusesLinks`, `TestImportTarRefusesExternalLinks`.

**Cost.** A directory with such a link, which the app does not use, must now exclude it.
